# Deep books exhaust a partition's heap

- **Found by:** independent model-run check, partition-5.
- **Symptom:** 500 books with 8,300 price levels per side ended a partition with default settings.
- **Cause:** Each copy had up to 768 KiB of caches and 72 KiB of scratch arrays on the heap, outside every budget.
- **Fix:** The caches of one allocator share 32 MiB, and a cache that may not grow keeps its size. They affect no outcome. The
  scratch arrays are per thread. Feeds' replays use the same code.
- **Test:** `PairStateTest.shouldBoundTheHeapOfManyDeepBooks`.
- **Cost:** Beyond about 100 deep books on a partition, further ones search the price tree more often.
