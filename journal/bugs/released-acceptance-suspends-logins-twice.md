# A loss that a leader of 0.4.0 accepts on newer replicas suspends logins twice

- **Status:** Fixed if the next leader runs 0.5.0. Open if it runs 0.4.0 too.
- **Found by:** independent model-run check of the fix for [history identities](../history-identity.md).
- **Symptom:** With replicas of 0.5.0 and a leader of 0.4.0, the operator restores a backup, accepts the loss and confirms the access. The next leader suspends
  logins again. A second `access confirm` ends that.
- **Cause:** Release 0.4.0 records the acceptance's generation. Restored disks derive a higher one from it, which the next leader takes for a further restore.
- **Fix:** A derived generation exceeds the acceptance's by a multiple of 16 below 2^24. If the recorded generation is the acceptance's, a leader takes such a generation as recorded.
  No restore has that form: 0.5.0 adds at least 2^24, and 0.4.0 adds 1 to 3 if its clock is behind.
- **Cost:** Two disks that receive the same acceptance differ in 20 bits instead of 24. A restore by 0.4.0 goes unnoticed with a probability of 1/16 if its clock has been set back to the 17 ms after that acceptance,
  and no later restore or loss is recorded in its backup.
- **What remains:** A leader of 0.4.0 compares the numbers itself, so only disks that derive nothing would satisfy it.
- **Rejected fixes:**
  - Ignoring every generation less than 2^24 above a recorded acceptance. A restore by 0.4.0 with a clock that is behind could then revive revoked keys.
  - Deriving only from feature level 3 on. Replicas learn the level at different times, and would derive different generations from one acceptance.
  - Not deriving, always or under a leader of 0.4.0. Two restores that receive the same acceptance would share a generation, so a disk of the discarded one could vote.
- **Test:** `ReleasedAcceptanceTest.shouldNotSuspendLoginsAgainOnRestoredDisks` failed without the fix. `shouldSuspendLoginsAfterAFurtherRestore` and `HistoryGenerationsTest` cover later restores.
  `shouldNotSuspendLoginsAgainUnderAReleasedLeader` is expected to fail; it applies the comparison of 0.4.0 to the disks' generation.
