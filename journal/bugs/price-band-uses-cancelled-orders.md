# Cancelled orders moved the price band

**Found by:** independent model-run check, leads-2.

**How it showed:** After another account's mass cancel, a market order with a 10% band traded at five times the last price.

**Cause:** The reference price came from the best orders in the book, including those whose `CANCELLED` was pending. A market
order also did not remove such orders before its checks.

**Fix:** In rules version 3, `ReferenceQuotes` skips them, one order per step, and a price of 0 removes the cancelled best orders
as a limit does.

**Tests:** `ScanIndependenceTest.shouldNotMoveBandForCancelledOrders` and `shouldYieldTheSameResultsWhetherOrNotScansHaveRun`.

**Cost:** With a band, a taker visits the cancelled bids above the last price, or asks below it, that precede the first live one.
