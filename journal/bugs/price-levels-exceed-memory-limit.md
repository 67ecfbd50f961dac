# Price levels grow a book far beyond its memory limit

- **Found by:** independent model-run check, core3-1.
- **Symptom:** A book that was filled at few prices, emptied and filled at many prices grew to 1.66 times its limit. No feed could
  replay it, so missed fills were undeliverable, and after one kill no partition could own it. Each change of owner also let a
  full book grow.
- **Cause:** `GrowthLimit` converted the byte limit to an order count, which the fix of partition-1 let fall to 0 only at twice
  the limit. It also started each epoch without a limit.
- **Fix:** Each record pool counts its used records, also in snapshot 8. Orders are admitted while the unused order records cover
  the excess, and the unused level records cover the excess beyond 9/8 of the limit. The rule has no state.
- **Test:** `MemoryLimitTest.shouldLimitThePriceLevelsOfAnEmptiedBook`,
  `MemoryLimitTest.shouldRefuseTheFirstOrderOfAFullBookInEachEpoch`.
- **Cost:** One counter update per allocated or freed record. A book whose limit shrinks below its size refuses orders at once,
  not at its next page. Orders that were already forwarded still exceed the limit.
- **Changed test:** `shouldTakeAFullPairOverOnAPartitionWithTheSameLimit` reached a ready cluster only because the new owner forgot the
  limit. It now expects a refusal, and empties the book before its recovery check.
  A review found that it no longer listed the full book's orders, which it now does. `MarketDataMemoryTest` shrinks a feed below its book, and
  now also expects the full book in `status`.
