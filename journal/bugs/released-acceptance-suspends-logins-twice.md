# A loss that a leader of 0.4.0 accepts on newer replicas suspends logins twice

- **Status:** Open. No fix was built.
- **Found by:** independent model-run check of the fix for [history identities](../history-identity.md).
- **Symptom:** With replicas of 0.5.0 and a leader of 0.4.0, the operator restores a backup, accepts the loss and confirms the access. The next leader, of either release, suspends
  logins again. A second `access confirm` ends that.
- **Cause:** Release 0.4.0 records the acceptance's generation. Restored disks derive a higher one from it, which the next leader takes for a further restore.
- **Rejected fixes:**
  - Ignoring a generation less than 2^24 above a recorded acceptance. A restore by 0.4.0 with a clock that is behind adds only 1, so a real restore could revive revoked keys.
    It would not change a leader of 0.4.0 either.
  - Deriving only from feature level 3 on. Replicas learn the level at different times, and would derive different generations from one acceptance.
  - Not deriving. Two restores that receive the same acceptance would share a generation.
- **Test:** `ReleasedAcceptanceTest.shouldNotSuspendLoginsAgainOnRestoredDisks` is expected to fail.
