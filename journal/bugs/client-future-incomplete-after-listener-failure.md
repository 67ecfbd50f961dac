# A listener's failure left a future incomplete

- **Found by:** independent model-run check, clients-14.
- **Symptom:** After an `Error` or a checked exception for an ack, `join()` never returned.
- **Cause:** `SessionDriver` had removed the command before it called the listener, and caught only `RuntimeException`.
- **Fix:** The future completes in a `finally` block. `SessionDriver` and `FeedClient` catch `Exception`. An `Error` still ends
  the client.
- **Test:** `BeaconClientTest.shouldCompleteTheFutureIfTheListenerThrowsACheckedException` and `shouldCompleteTheFutureIfTheListenerThrowsAnError`.
