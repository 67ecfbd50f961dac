# Market data resumes beyond the end of the log

- **Found by:** independent model-run check, public-4.
- **Symptom:** After a restore, a subscriber with an old `after_sequence` got `resumed: true` and only heartbeats, and kept 40
  levels that did not exist.
- **Cause:** Only the lower bound of the cursor was checked.
- **Fix:** A cursor above the book waits until the journal has confirmed the book as of the request, because the feed may trail
  another. If it is still above, the answer is `resumed: false`. Open: a cursor that the new history has already passed is
  resumed. Telling the histories apart needs an identifier in `subscribed` and `subscribe`, which released clients do not send.
- **Test:** `MarketDataLossTest.shouldNotResumeBeyondTheEndOfTheLog`; `shouldNotResumeAtALostSequenceThatWasReused` is expected to
  fail.
