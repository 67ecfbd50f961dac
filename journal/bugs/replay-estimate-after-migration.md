# Replay work was underestimated after a migration, and duplicated after an upgrade

- **Found by:** the project's own notes, K28.
- **Symptom:** after a migration by snapshot that followed expensive commands, the replay estimate dropped from 10,106 to 404 work units, so
  recovery could take longer than `recovery_target_millis`. After a change of the snapshot format, feeds and owners replayed the
  same journals at once, which prolonged the start.
- **Cause:** a migration did not carry the work since the last checkpoint (`CheckpointSchedule`). A feed could not tell an owner that still
  replays from one that it cannot reach.
- **Fix:** `MigrationOffer` carries that work. A takeover tells the feeds while it advances through the entries that preceded it. Until
  1 s after that, a feed starts no replay of the pair, and ends one that has yielded nothing new.
- **Tests:** `RecoveryCostTest.shouldKeepReplayEstimateAcrossMigrationBySnapshot` and `shouldNotReplayOnTheFeedWhileASlowOwnerReplays`.
- **Cost:** a feed that lacks a failed owner's last outcomes gets them with the takeover, even if its own replay would have been faster.
