# A pair is taken over although all journal disks are equally slow

- **Status:** Open.
- **Found by:** independent model-run check of the fix.
- **Symptom:** all three replicas need 330 ms for a sync, and two partitions trade. The leader orders a takeover because "its commits stalled for 516 ms", although a stall
  that others share should count only after 10 s. The takeover makes no progress for 2 s, and the pair returns to its owner. On real processes this repeated every 5.3 s,
  and the pair served for 0.5 s of each cycle. Release 0.4.0 orders such takeovers too. The simulator shows the first cycle, but not the repetition.
- **Cause (from the code):** an append that arrives during a sync waits for two, 660 ms. `CommitStalls.computeTimeoutFactor` samples the other owners at one instant. An owner that commits
  every 330 ms counts as committing for 250 ms after each commit, so the timeout is 500 ms. The takeover needs more than `takeover_timeout_millis`, whose doubling ends with each cycle.
- **Proposed fix:** count another owner as stalling if it has waited for 250 ms at any time in the last second.
- **Test:** `SlowJournalDisksTest.shouldOrderNoTakeoverWhileAllReplicasSyncSlowly`, expected to fail. With 150 ms no takeover is ordered.
