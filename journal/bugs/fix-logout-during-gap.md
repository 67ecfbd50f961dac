# A FIX Logout during a sequence gap is confirmed

- **Found by:** independent model-run check, fix4-2.
- **Symptom:** The cancel between the gap and the Logout was dropped, and the client got a plain Logout.
- **Cause:** A Logout ignored the gap, and `LogoutDelay` counts only processed requests.
- **Fix:** The answer is `UNAVAILABLE` with the first unprocessed number. It does not wait for the resend, because QuickFIX's
  acceptance transcripts expect no wait. Like any Logout, it waits for the answers to the requests before the gap.
- **Test:** `LostLoginTest.shouldNotConfirmALogoutDuringASequenceGap` and `shouldAnswerTheRequestsBeforeASequenceGapBeforeItsLogout`.
