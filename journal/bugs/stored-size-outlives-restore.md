# A pair's stored size kept it without an owner after a restore

- **Found by:** independent model-run check, as a lead of memory9. It was a regression of 4dc77b78, and showed only in the simulator.
- **Symptom:** A cluster was restored to smaller books with less partition memory, and ZooKeeper kept its data. After `accept-loss`, a pair got no owner.
- **Cause:** Only an owner's report replaced the size in `pair-sizes`, and no partition had room for that size.
- **Fix:** The leader forgets the stored size of a pair that is stopped for lost entries, and the size in its last owner's report. The first fix
  omitted the latter, so a leader that ran through the loss still refused every partition.
- **Test:** `FullRestartTest.shouldServeEveryPairAfterARestoreToSmallerBooksWithLessMemory` and `...UnderARunningLeader`.
