# A feed omitted the rest of a large command

- **Status:** Fixed for a running feed. Open for one that also restarts.
- **Found by:** independent model-run check, core5-2.
- **Symptom:** A feed lost the owner during a sweep. Until the pair's next entry it lacked the remaining outcomes, and reported no lag.
- **Cause:** `JournalFollower` assumed that the stream had every outcome of its last entry.
- **Fix:** `OutcomeBatch` says whether its entry may have further outcomes. The follower then replays without waiting for a later entry.
- **Test:** `FeedRelayTest.shouldCompleteAnEntryFromJournalAfterACutInsideIt`.
- **Still open:** The stored blocks lack that flag (`shouldCompleteAnEntryFromJournalAfterARestartInsideIt`, expected to fail). Assuming an
  incomplete entry would replay every book whenever a feed starts a second before the partitions. Storing the flag changes the feed's format.
  Neither was built.
