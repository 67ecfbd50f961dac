# Orders traded after an answered FIX logon without a grace period

- **Found by:** independent model-run check of [the fix for abandoned logins in a grace period](abandoned-login-cancels-in-grace-period.md).
- **Symptom:** One of a session's two pairs was unavailable. The session logged on without `CancelOnDisconnect`, and 3 s after the answer its order on the healthy pair filled.
- **Cause:** Such a `Logon` is answered before its fences, but the pairs learned of the acceptance only after the fences of all pairs.
- **Fix:** Once the `Logon` is answered, each pair learns of it as soon as its own fence has committed.
- **Test:** `FailoverTest.shouldEndAGracePeriodOnAHealthyPairAtAnAnsweredLogonWithoutOne`.
