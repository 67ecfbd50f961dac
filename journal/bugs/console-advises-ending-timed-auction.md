# The console advised to end a timed auction

- **Found by:** independent model-run check of the console, fault 8.
- **Symptom:** A timed auction had no end time on the page, and the advice was `pair resume`, which ends it early.
- **Cause:** Only the pair's owner knew the end time, and every restriction had the same advice.
- **Fix:** `PartitionLoad` reports it, and the status has `auction_end_epoch_nanos`. The page advises `pair resume` only for an auction without an end time. For an owner of release 0.4.0, it says that the end time is not reported.
- **Test:** `OverviewTest.shouldReportEachChangeOfAnAuctionsEndTime`, `ConsoleAccuracyIT.shouldAdviseToEndOnlyAnAuctionWithoutAnEndTime` and the test before it.
- **Cost:** Each row of `PartitionLoad` has 8 more bytes, which release 0.4.0 skips.
