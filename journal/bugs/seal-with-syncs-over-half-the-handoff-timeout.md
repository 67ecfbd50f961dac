# A source seals although two syncs exceed the handoff timeout

- **Status:** Open.
- **Found by:** independent model-run check of the fix of [handoffs to a slow quorum](repeated-return-with-a-slow-quorum.md).
- **Symptom:** with syncs of 250 and 330 ms on all replicas, a drain sealed a trading pair and ended in `HANDOFF_UNCONFIRMED`. The pair had no owner for 1.5 and 7.6 s.
  Release 0.4.0 does the same. The simulator shows it with 210 and 250 ms.
- **Cause (from the code):** `CommitMonitor.estimateAppendNanos` counts one sync, but an append that arrives during a sync waits for two. The last commit probe's round trip
  shows that wait only sometimes, and one estimate below `handoff_timeout_millis` suffices for `TargetMigration.canAppend`.
- **Proposed fix:** count two syncs in the estimate for a handoff. A drain then waits for as long as a sync takes over half of the timeout.
- **Test:** `SlowJournalDisksTest.shouldNotSealAPairWhileTwoSyncsExceedTheHandoffTimeout`, expected to fail. With 150 ms the drain completes.
