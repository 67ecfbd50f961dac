# Orders traded after an answered FIX logon without a grace period

- **Found by:** independent model-run check of [the fix for abandoned logins in a grace period](abandoned-login-cancels-in-grace-period.md).
- **Symptom:** One of a session's two pairs was unavailable. The session logged on without `CancelOnDisconnect`, and 3 s after the answer its order on the healthy pair filled.
- **Cause:** Such a `Logon` is answered before its fences, but the pairs learned of the acceptance only after the fences of all pairs.
- **Fix:** Once the `Logon` is answered, each pair learns of it with its first fence, or as soon as that has committed if the answer is later. With only the second fence, an order that was sequenced between the two still filled.
- **Test:** `FailoverTest.shouldEndAGracePeriodOnAHealthyPairAtAnAnsweredLogonWithoutOne` and `shouldNotFillAnOrderBehindTheFenceOfAnAnsweredLogonWithoutAGracePeriod`.
