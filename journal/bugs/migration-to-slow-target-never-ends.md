# A migration to a slow target never ended

- **Found by:** independent model-run check, handoff 3.
- **Symptom:** A target had about 2% of a core, and the pair's flow had large fill-or-kill orders. After 60 s the migration was still in its catch-up,
  with a growing lag. The policy skips a migrating pair, and its owner stores no checkpoint.
- **Cause:** Each entry that took the target over 200 ms discarded the smallest lag, so the next lag counted as progress. Nothing limited a migration's
  total time either: a lag that shrank by one entry in every 2 s was enough.
- **Fix:** Only a large entry that starts in the first 12 s of the catch-up discards the smallest lag. A migration that has not started its cutover after 60 s,
  plus 1 s for each MB of its snapshot, is aborted in any phase. The allowance for the snapshot keeps a large book on a slow link movable.
- **The same mistake elsewhere:** An aborted migration excluded its target for 10 s, which expired during a long migration to the next target. With
  attempts of a minute, the backoff was reset too, so two slow targets alternated and a third was never tried. An exclusion no longer elapses during
  the pair's later aborted migrations.
- **Cost:** A migration that would have completed after more than a minute is aborted. A higher `catch_up_millis` extends the limit.
- **Tests:** `SlowTargetAbortTest.shouldAbortIfSingleCommandsAreLarge`, `SlowTargetAbortTest.shouldAbortAtTheTotalTimeoutDespiteProgress`,
  `MigrationPolicyTest.shouldTryAThirdTargetAfterTwoMigrationsThatOutlastedTheExclusion`.
