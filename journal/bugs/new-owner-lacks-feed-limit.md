# A new owner did not know the memory of a stopped feed

- **Status:** Fixed.
- **Found by:** a model's reading of the code; reproduced by the independent model-run check, core5-5.
- **Symptom:** A pair changed its owner while its feeds were down. Its book then outgrew feeds with less direct memory than the partitions.
  Such a feed keeps running, and `status` reports that it cannot replay the pair.
- **Cause:** Each epoch learned the limit from a feed's subscription, and kept the last one. A relayed feed does not subscribe.
- **Fix:** A feed reports its memory to every partition in `ConsumerHello`. `FeedLimits` keeps it for the life of the process, and a
  book's limit is the minimum over the pair's feeds.
- **Tests:** `MemoryLimitTest.shouldLimitABookToWhatItsStoppedFeedCanReplay` and `FeedMemoryLimitTest`.
- **Cost:** A stopped feed limits its books until it restarts with more memory, or is removed.
- **Later:** A partition that [started while the feed was down](restarted-partition-lacks-feed-limit.md) lacked the limit too.
