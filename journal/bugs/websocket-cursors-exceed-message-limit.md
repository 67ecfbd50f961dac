# A WebSocket session that had used thousands of pairs could not resume

- **Found by:** a lead from an independent model-run check.
- **Symptom:** With cursors for about 4,000 pairs, a login exceeds `max_message_bytes` and gets the final `message_too_large`. This was
  computed, and reproduced only with a lower limit.
- **Cause:** The limit did not depend on the number of pairs, which may reach 10,000.
- **Fix:** A connection's limit is at least the length of a login with a cursor for every pair.
- **Test:** `TraderFeaturesTest.shouldAcceptALoginWhoseCursorsExceedTheMessageLimit`.
- **Cost:** Above 2,329 pairs, a connection can buffer more than the default 128 KiB, and 548 KiB with 10,000.
