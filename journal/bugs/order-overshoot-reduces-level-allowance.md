# Orders in flight reduce an emptied book's allowance for price levels

- **Found by:** `MemoryLimitTest`, after a change of the coordinators had shifted the simulation's timing.
- **Symptom:** A book that was filled and emptied refused orders at 990 price levels, and the tests require 1,000.
- **Cause:** Forwarded orders cannot be refused, and took the book 29,696 bytes over its limit instead of 13,312. `GrowthLimit`
  counted that overshoot against the eighth for price levels. The spreading of periodic work was suspected, but its revert changed nothing.
- **Fix:** An excess outside the two level pools is not counted, up to 1/64 of the limit. The rule still has no state.
- **Test:** `MemoryLimitTest.shouldAcceptOrdersOfAnEmptiedBookThatGrowsAgain`, `MemoryLimitTest.shouldLimitThePriceLevelsOfAnEmptiedBook`.
- **Cost:** Such a book stops at up to 1.141 times its limit instead of 1.125. A feed replays 1.164 times the limit, so less is left for
  orders in flight at that point.
