# A FIX session forgot a grace period whose end had not committed

- **Found by:** a model-run reading of [the fix for short logons](short-fix-logon-leaves-grace-period.md); reproduced in the simulator.
- **Symptom:** A gateway answered a `Logon` without a grace period, and failed before the pair had the accepted fence. The deadline ran on, and the next `Logon` was answered before its fences, while the orders could still trade.
- **Cause:** The gateway cleared the log's flag of a possible grace period when it submitted the accepted fences.
- **Fix:** It clears the flag once each pair with a running deadline has answered that fence.
- **Limit:** As on every protocol, the old deadline applies from such a failure until the next accepted login.
- **Test:** `ShortLogonTest.shouldRememberAGracePeriodUntilThePairHasCommittedItsEnd`.
