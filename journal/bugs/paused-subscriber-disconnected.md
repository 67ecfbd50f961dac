# A subscriber of several pairs is disconnected for its own pause

- **Found by:** independent model-run check, protocols2-3. No release had it.
- **Symptom:** A connection that stopped reading for 3.3 s was closed.
- **Cause:** While one pair filled the send queue, another pair's last attempt had found its block missing, so its wait timer ran.
- **Fix:** That wait does not count while the send queue is full.
- **Test:** `SubscriberSilenceTest.shouldNotChargeASubscribersOwnPauseToTheFeed`.
