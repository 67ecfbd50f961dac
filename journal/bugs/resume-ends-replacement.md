# A superseded client that missed its `Disconnect` ended its replacement

- **Found by:** independent model-run check, protocols5-1.
- **Symptom:** A Java client sent 5,000 orders/s, and a second one logged in with its key. In 4 of 60 cases the first kept trading, and the second ended with `SUPERSEDED`.
- **Cause:** A TCP reset discarded the `Disconnect`. The client resumed, and the registry accepted that like a new login.
- **Fix:** Any `Disconnect` can be lost, so the registry decides. It refuses a [numbered](websocket-ended-login-supersedes-next.md) resume if another instance has
  logged in since the client's generation. Comparing only the instances would also refuse a resume after an upgrade or a restore.
- **Test:** `SupersededClientTest.shouldNotEndItsReplacementAfterMissingItsDisconnect`.
- **Cost and limit:** A Java client also stops if its key was used while it was disconnected. Logins without numbers are unchanged, because their own
  unanswered login looks like another client's.
