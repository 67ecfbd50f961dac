# A book that was once full refuses orders when it is nearly empty

- **Found by:** independent model-run check, partition-1.
- **Symptom:** After a mass cancel of a full book, one more page of sessions set the order limit to 99.
- **Cause:** `GrowthLimit` converted the size limit to an order limit with the current order count, as if every record were in
  use.
- **Fix:** It uses the number of allocated order records, which a snapshot also carries. The limit falls to 0 where the book would
  take all free memory, because price levels can still grow within those records.
- **Test:** `MemoryLimitTest.shouldAcceptOrdersOfAnEmptiedBookThatGrowsAgain`.
