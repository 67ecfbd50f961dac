# The Java client requests a drop copy twice

- **Found by:** independent model-run check, protocols4-3; a regression of 8c3f0ec5.
- **Symptom:** On a delayed link the listener got 14,000 of 100,000 reports twice.
- **Cause:** `OutcomeSubscriber.onConnected` sent its message buffer once more after the request, and the second request moved the
  cursor back.
- **Fix:** Each branch sends once.
- **Test:** `OutcomeSubscriberTest.shouldSendOneDropCopyRequest`.
