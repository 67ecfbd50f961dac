# A book that was once full refuses orders when it is nearly empty

- **Found by:** independent model-run check, partition-1.
- **Symptom:** After a mass cancel of a full book, one more page of sessions set the order limit to 99.
- **Cause:** `GrowthLimit` converted the size limit to an order limit with the current order count, as if every record were in
  use.
- **Fix:** It counts the unused records. The first fix counted only order records, so
  [price levels exceeded the limit](price-levels-exceed-memory-limit.md).
- **Test:** `MemoryLimitTest.shouldAcceptOrdersOfAnEmptiedBookThatGrowsAgain`.
