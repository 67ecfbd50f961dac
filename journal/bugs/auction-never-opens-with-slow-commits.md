# A timed auction never opened while commits were slow

- **Found by:** independent model-run check of the fixes for deadlines, before any release had the bug.
- **Symptom:** With commits of about 0.4 s, the auction lost its end time although the pair served throughout.
- **Cause:** The owner repeated its last probe after each gap of over 0.5 s, and a gap includes two commits.
- **Fix:** It repeats that probe only once, which gives the waiting cancels their interval.
- **Test:** `AuctionOutageTest.shouldOpenIfEveryCommitIsSlow`.
