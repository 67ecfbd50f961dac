# A new owner does not know the memory of a stopped feed

- **Status:** Open. The options below were examined, and none was built.
- **Found by:** a model's reading of the code; reproduced by the independent model-run check, core5-5.
- **Symptom:** A pair changes its owner while its feeds are down. Its book can then outgrow feeds with less direct memory than the partitions.
  Such a feed keeps running, and `status` reports that it cannot replay the pair.
- **Cause:** The owner learns the limit from a feed's subscription, and keeps the last one.
- **Test:** `MemoryLimitTest.shouldLimitABookToWhatItsStoppedFeedCanReplay`, expected to fail.

Refusing orders until a feed subscribes would make feeds necessary for trading. A remembered limit would pass the test, but a stopped feed
can return with any memory, so no limit on the owner is certain to fit. Feeds as large as the partitions need none.
