# A FIX cancel before a Logout was dropped after a journal delay

- **Found by:** independent model-run check, protocols2-1
- **Symptom:** A client sent a cancel and a `Logout` while two replicas paused for 0.4 s. The `Logout` was confirmed, and the order
  stayed in the book. Release 0.2.0 cancels it.
- **Cause:** The fix of [the delayed cancellation](bug-fix-logout-delays-cancellation.md) ended every closing login after two ticks,
  before its requests were durable and submitted.
- **Fix:** Only a login with cancel-on-disconnect ends early. Its next logon reports such requests as `NOT_SEQUENCED`.
- **Test:** `LostLoginTest.shouldExecuteACancelBeforeALogoutThatWaitsForTheJournal`
