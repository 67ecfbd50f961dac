# A feed omitted the rest of a large command

- **Found by:** independent model-run check, core5-2.
- **Symptom:** A feed lost the owner during a sweep. Until the pair's next entry it lacked the remaining outcomes, and reported no lag.
- **Cause:** `JournalFollower` assumed that the stream had every outcome of its last entry.
- **Fix:** `OutcomeBatch` says whether its entry may have further outcomes. The follower then replays without waiting for a later entry.
  Stored blocks lack that flag, so a restarted feed that hears no owner replays up to each stream's last entry, and then releases the book.
  Until then the stream shows its lag.
- **Tests:** `FeedRelayTest.shouldCompleteAnEntryFromJournalAfterACutInsideIt` and `shouldCompleteAnEntryFromJournalAfterARestartInsideIt`.
- **Cost:** A feed that starts over 1 s before the partitions loads books, one at a time per journal group, until it hears their owners.
  With hundreds of pairs and no owner, the last stream becomes current only after the other replays. Storing the flag would avoid
  that, but changes the feed's format, and does not cover the blocks of 0.2.0.
