# A new owner did not know the memory of a stopped feed

- **Status:** Fixed for migrations, takeovers and feeds of different sizes. Open for a partition that starts while the feed is down.
- **Found by:** a model's reading of the code; reproduced by the independent model-run check, core5-5.
- **Symptom:** A pair changed its owner while its feeds were down. Its book then outgrew feeds with less direct memory than the partitions.
  Such a feed keeps running, and `status` reports that it cannot replay the pair.
- **Cause:** Each epoch learned the limit from a feed's subscription, and kept the last one. A relayed feed does not subscribe.
- **Fix:** A feed reports its memory to every partition in `ConsumerHello`. `FeedLimits` keeps it for the life of the process, and a
  book's limit is the minimum over the pair's feeds.
- **Tests:** `MemoryLimitTest.shouldLimitABookToWhatItsStoppedFeedCanReplay` and `FeedMemoryLimitTest`.
- **Cost:** A stopped feed limits its books until it restarts with more memory, or is removed.
- **Still open:** `FeedMemoryLimitTest.shouldKeepAStoppedFeedsLimitAfterThePartitionsRestart`, expected to fail. To outlive restarts, the value
  must be in the catalog; that was not built. Refusing orders until each feed has connected would make feeds necessary for trading.
