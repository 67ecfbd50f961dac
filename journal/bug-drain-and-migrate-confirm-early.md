# `partition drain` and `pair migrate` succeeded too early

- **Found by:** a model's reading of the code, reproduced in the coordinator's tests.
- **Symptom:** a partition counted as drained while it held standbys, or owned pairs without being heard. A leader change directly after
  `pair migrate` could lose the move, so that the policy returned the pair.
- **Cause:** `ClusterStatus.isDrained` looked only at the owners that the leader hears. A migration was reported and stored as completed
  before the move's own record had committed.
- **Fix:** a drain also needs no standby, and an owner for every pair. Until the move has committed, its migration is reported and stored
  as in its cutover, so the next leader records the move.
- **Tests:** the two `shouldNotReport...AsDrained` tests and `shouldReportAnOperatorsMigrationAsCompletedOnlyOnceTheMoveIsStored` of `AdminServiceTest`.
- **Limit:** if the leader fails before ZooKeeper has the migration's start, its trigger is `UNKNOWN` and no move is recorded.
  That case is open: `AdminServiceTest.shouldKeepAnOperatorsMoveWhenTheLeaderFailsBeforeItsStartIsStored` is expected to fail. The migration
  is reported as completed, and the policy then returns the pair.
