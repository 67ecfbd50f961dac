# Repeated commands during an outage ended the coordinator

- **Found by:** independent model-run check, stress 5.
- **Symptom:** With 10,000 pairs, about 200 halts while journal group 0 could not commit ended the leader with `OutOfMemoryError`.
- **Cause:** Each uncommitted version kept its whole catalog, also after its request had timed out, and nothing limited their number.
- **Fix:** `UncommittedVersions` keeps only the oldest and the newest catalog. The encoded changes have a budget of 4 MiB, above which commands get `UNAVAILABLE`.
  The budget empties as soon as the group commits, and no command can take effect before that. At most one change of the reported trading statuses is uncommitted, because it lists every pair.
- **Rejected:** A limit of about 100 versions would refuse a burst of halts on a healthy cluster, and would stop queuing revocations early in an outage.
- **Cost:** In a burst, a command can wait for one more commit.
- **Tests:** `CatalogMemoryTest.shouldRetainFewCatalogsWhileHaltsAreRepeatedDuringAnOutage`, `CatalogBudgetsTest.shouldRetainOnlyTheOldestAndTheNewestUncommittedVersion` and `CatalogMemoryTest.shouldRefuseCommandsOnlyWhileTheUncommittedChangesExceedTheirBudget`.
  They replace a test that required a refusal within 200 commands, because it assumed a catalog for each.
