# Market data resumes beyond the end of the log

- **Found by:** independent model-run check, public-4.
- **Symptom:** After a restore, a subscriber with an old `after_sequence` got `resumed: true` and only heartbeats, and kept 40
  levels that did not exist.
- **Cause:** Only the lower bound of the cursor was checked.
- **Fix:** A cursor above the book waits until the journal has confirmed the book as of the request, because the feed may trail
  another. If it is still above, the answer is `resumed: false`. So it is for a cursor up to the last lost outcome that the
  feed's book or store held (`LostSequences`).
- **Test:** `MarketDataLossTest.shouldNotResumeBeyondTheEndOfTheLog` and `shouldNotResumeAtALostSequenceThatWasReused`. The latter now also has a
  subscriber during the new bids, because a feed without one retains nothing to resume from.
- **An emptied feed:** Fixed in 64d1c8e3, with which [every cursor identifies its history](../cursor-history.md). `shouldNotResumeAtAReusedSequenceOnAnEmptiedFeed` passes.
  The earlier argument for leaving it open follows. A lost cursor and a valid one are the same number, and without
  the lost data nothing bounds the lost ones. An outcome stream, drop copy or session has no snapshot to fall back on, so refusing the ambiguous range
  would refuse its valid cursors for ever. A fix needs a history identifier in each request, which released clients do not send. Outcome streams and drop copies [now can](subscriber-continues-after-restore.md).
  Two clients, one of each history, send an emptied cluster the same bytes and need different answers, so no change of the server alone is correct. Skipping sequences after a
  loss would separate them, but outcome sequences are promised to have no gaps.
