# FIX reports of unstored orders lacked their prices

- **Status:** Partly fixed.
- **Found by:** the project's own documents, and listed as J23 by an independent model-run check.
- **How it showed:** A key had more open orders of other protocols than its FIX session stores. Their fills had no `Price`, and from the second fill on `AvgPx` 0.
- **Cause:** A fill has neither the order's limit nor its earlier fills, and the session applied the same limit to orders that trade as to those that only rest.
- **Fix:** An order that crosses the book or has a fill may exceed the limit by 256. A maker's fill also sets `Price`, because a maker trades at its limit except in an auction.
- **Tests:** `UnstoredOrdersTest.shouldReportThePricesOfAnUnstoredOrder` and `shouldReportThePricesOfATakerBeyondTheLimit`.
- **Cost:** Up to 80 KB for a session at its limit.
- **What remains:** With 256 partially filled orders beyond the limit, a further one has `AvgPx` 0 from its second fill, and no `Price` as a taker. An order whose placement the session did not store has no `Price` in
  an auction, or as the taker after another protocol's replace. `UnstoredOrdersTest.shouldReportTheAveragePriceBeyondTheReserve` is expected to fail. The session's log has the missing values, but reading it back to the
  placement for each fill would let one sweep stall the session until it is disconnected. A complete fix needs the limit and the traded notional in each fill, which changes the outcome's format and the book's order record.
