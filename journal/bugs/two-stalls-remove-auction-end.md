# Two short stalls removed an auction's end time

- **Found by:** independent model-run check of the fix for [an auction after a journal outage](auction-opens-after-journal-outage.md), before any release had the bug.
- **Symptom:** The journal stalled twice for 1.05 s, 50 ms apart. The auction lost its end time, although the limit is 2 s without a commit.
- **Cause:** The owner measured an outage from when it had enqueued the previous probe, so it added that probe's stall to the next one's.
- **Fix:** It measures from the last time at which that probe was still uncommitted.
- **Test:** `AuctionOutageTest.shouldOpenAfterTwoSeparateStalls`.
