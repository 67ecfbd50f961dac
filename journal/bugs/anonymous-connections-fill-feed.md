# Connections without a login excluded a feed's subscribers

- **Found by:** a model's reading of the code.
- **Symptom:** A valid key got `UNAVAILABLE`.
- **Cause:** `max_subscriber_count` refused the newest connection, whatever the others were.
- **Fix:** At that limit, the oldest connection without a login is closed.
- **Test:** `SubscriberTest.shouldCloseAConnectionWithoutALoginForANewOne`.
