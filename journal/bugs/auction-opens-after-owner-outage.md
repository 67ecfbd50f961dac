# A timed auction opened right after its owner's outage

- **Found by:** independent model-run check, funds 5.
- **Symptom:** The owner paused from 9 s before the end time until 0.3 s after it. The pair opened, and filled an order whose cancel was waiting.
- **Cause:** The owner counted only the stalls of the journal, not its own pause or the time without an owner.
- **Fix:** From 3 s before the end time, the owner journals a probe every 100 ms. A gap of 2 s between committed probes removes the end time. A new owner [counts only its own probes](auction-opens-after-takeover.md).
- **Cost:** About 30 `SESSION_TIMEOUT` entries for each timed auction.
- **Test:** `AuctionOutageTest.shouldNotOpenIfTheOwnerContinuesJustAfterTheEndTime` and `shouldNotOpenIfAnotherOwnerStartsJustBeforeTheEndTime`.
