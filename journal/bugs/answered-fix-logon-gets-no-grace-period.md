# An answered FIX logon got no grace period

- **Found by:** an independent model-run check, protocols 6.
- **How it showed:** A connection ended after the `Logon` answer, while a paused feed delayed the resume. The orders were cancelled at the previous logon's deadline.
- **Cause:** The session core took every login that had not finished its replay for a failed one, which must not extend a grace period. FIX answers before the replay.
- **Fix:** The core asks the transport whether the client has its answer.
- **Test:** `FailoverTest.shouldGiveAnAnsweredLogonAGracePeriodBeforeItsResumeEnds`.
