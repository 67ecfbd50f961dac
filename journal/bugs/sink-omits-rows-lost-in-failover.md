# The sink did not copy again what a database failover had lost

- **Found by:** independent model-run check, libraries 3 and reports 4.
- **Symptom:** 90 s after the failover, the database had 5 of the 10 trades of an idle pair.
- **Cause:** An empty batch runs no statement, so an idle sink never noticed the failure.
- **Fix:** Each worker compares the stored cursors with its own every 2 s, and starts again from the stored ones if any is lower.
- **Cost:** One scan of `beacon.pairs` per connection every 2 s.
- **Test:** `ReaderFailuresIT.shouldCopyAgainWhatTheDatabaseHasLostOfAnIdlePair`.
