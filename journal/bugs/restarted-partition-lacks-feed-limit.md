# A book could outgrow a stopped feed's memory

- **Found by:** a recorded known issue, K14.
- **Symptom:** A partition that started while a smaller feed was down let a book grow beyond what that feed can replay.
- **Cause:** The partition [learned the limit](new-owner-lacks-feed-limit.md) only from the feed's connection, and kept it in memory.
- **Fix:** It stores the memory of each smaller feed in `feed-memory.json`, and also applies the cluster file's value until the feed connects.
- **Test:** `FeedMemoryLimitTest.shouldKeepAStoppedFeedsLimitAfterThePartitionsRestart`, `FeedLimitsTest`.
- **Still open:** If the cluster file sets no value, a partition with a new disk knows nothing of a feed that it has never reached.
  `shouldKeepAStoppedFeedsLimitOnPartitionsWithEmptyDisks` is expected to fail. The value would have to be in the catalog, which was not built. Refusing orders until each feed has connected would make feeds necessary for trading.
