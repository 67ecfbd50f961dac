# A login that was never accepted suspended or renewed the grace period

- **Found by:** an independent model-run check, sessions 7.
- **How it showed:** A resume waited for an unavailable pair. An order on a healthy pair traded 6 s after a disconnect with a period of 500 ms. If the waiting login's gateway was lost, a whole new period started.
- **Cause:** The fence stopped the deadline before the login was accepted, and the pair never learned the difference.
- **Fix:** From rules 5, [only an accepted login](../grace-periods.md#logins-that-fail) changes a running deadline. It needs feature level 3.
- **Test:** `GracePeriodOutageTest.shouldEndTheGracePeriodWhileTheResumeWaitsForAnotherPair`, `GracePeriodOutageTest.shouldNotRenewTheGracePeriodWhenAWaitingLoginLosesItsGateway`, `GracePeriodsTest`.
- **Cost:** A resume has one more entry on each pair with a running deadline. The period must now cover the whole resume. If a failure keeps the acceptance from a pair, the old deadline applies there.
