# A source seals although two syncs exceed the handoff timeout

- **Status:** Fixed.
- **Found by:** independent model-run check of the fix of [handoffs to a slow quorum](repeated-return-with-a-slow-quorum.md).
- **Symptom:** with syncs of 250 and 330 ms on all replicas, a drain sealed a trading pair and ended in `HANDOFF_UNCONFIRMED`. The pair had no owner for 1.5 and 7.6 s.
  Release 0.4.0 does the same. The simulator shows it with 210 and 250 ms.
- **Cause:** `CommitMonitor.estimateAppendNanos` counted one sync, but an append that arrives during a sync waits for two. The last commit probe's round trip
  shows that wait only sometimes, and one estimate below `handoff_timeout_millis` suffices for `TargetMigration.canAppend`.
- **Fix:** the estimate for a handoff counts two syncs. The reports of a `SLOW` or `LATE` group still count one.
- **Cost:** no pair migrates while a sync takes over half of the timeout: each attempt ends in `NO_PROGRESS` without a seal. An idle pair could migrate with 210 ms before.
  A replica of 0.4.0 reports no sync, so the fix does not cover it.
- **Test:** `SlowJournalDisksTest.shouldNotSealAPairWhileTwoSyncsExceedTheHandoffTimeout`. With 150 ms the drain completes.
