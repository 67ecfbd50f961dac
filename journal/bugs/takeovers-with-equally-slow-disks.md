# A pair is taken over although all journal disks are equally slow

- **Status:** Fixed.
- **Found by:** independent model-run check of the fix.
- **Symptom:** all three replicas need 330 ms for a sync, and two partitions trade. The leader orders a takeover because "its commits stalled for 516 ms", although a stall
  that others share should count only after 10 s. The takeover makes no progress for 2 s, and the pair returns to its owner. On real processes this repeated every 5.3 s,
  and the pair served for 0.5 s of each cycle. Release 0.4.0 orders such takeovers too. The simulator shows the first cycle, but not the repetition.
- **Cause:** an append that arrives during a sync waits for two, 660 ms. `CommitStalls.computeTimeoutFactor` samples the other owners at one instant. An owner that commits
  every 330 ms counts as committing for 250 ms after each commit, so the timeout is 500 ms. The takeover needs more than `takeover_timeout_millis`, whose doubling ends with each cycle.
- **Fix:** another owner also counts as stalling if it has reported a wait of half of `commit_stall_timeout_millis` within the last timeout. The takeover's timeout is unchanged.
- **Cost:** an owner that stalls alone is replaced later while the others have such waits, after at most 10 s.
- **Test:** `SlowJournalDisksTest.shouldOrderNoTakeoverWhileAllReplicasSyncSlowly`. With 150 ms no takeover is ordered.
