# `partition drain` and `pair migrate` succeeded too early

- **Found by:** a model's reading of the code, reproduced in the coordinator's tests.
- **Symptom:** a partition counted as drained while it held standbys, or owned pairs without being heard. A leader change directly after
  `pair migrate` could lose the move, so that the policy returned the pair.
- **Cause:** `ClusterStatus.isDrained` looked only at the owners that the leader hears. A migration was reported and stored as completed
  before the move's own record had committed.
- **Fix:** a drain also needs no standby, and an owner for every pair. Until the move has committed, its migration is reported and stored
  as in its cutover, so the next leader records the move.
- **Tests:** the two `shouldNotReport...AsDrained` tests and `shouldReportAnOperatorsMigrationAsCompletedOnlyOnceTheMoveIsStored` of `AdminServiceTest`.

## The leader fails before the start is stored

- **Symptom:** the migration was reported as completed with the trigger `UNKNOWN`, and the policy then returned the pair.
- **Cause:** only ZooKeeper's record said that an operator had requested it.
- **Fix:** `MigratePair` says so, and the source repeats it to all coordinators. A leader records the move of each such migration that the
  stored history lacks, unless the pair has migrated since. A migration that no coordinator has heard of is never reported as completed.
- **Test:** `AdminServiceTest.shouldKeepAnOperatorsMoveWhenTheLeaderFailsBeforeItsStartIsStored`.
