# Replay work is underestimated after a migration, and duplicated after an upgrade

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K28.
- **Symptom:** An owner fails soon after a migration that followed expensive commands; or an upgrade changes the snapshot format.
  Recovery takes longer than `recovery_target_millis` allows for; after such an upgrade, feeds and owners replay the same journals at
  once, which prolongs the start.
- **Cause:** A handoff does not carry the work since the last checkpoint (`CheckpointSchedule`). A feed cannot tell an owner that still
  replays from one that it cannot reach.
- **Test:** `RecoveryCostTest.shouldKeepReplayEstimateAcrossMigrationBySnapshot`,
  `RecoveryCostTest.shouldNotReplayOnTheFeedWhileASlowOwnerReplays`, expected to fail. The estimate drops from 10,106 to 404 work
  units. The feed reads from entry 1 only if the owner is slow.
