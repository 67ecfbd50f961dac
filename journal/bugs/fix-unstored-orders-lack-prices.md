# FIX reports of unstored orders lacked their prices

- **Status:** Partly fixed.
- **Found by:** the project's own documents, and listed as J23 by an independent model-run check.
- **How it showed:** A key had more open orders of other protocols than its FIX session stores. Their fills had no `Price`, and from the second fill on `AvgPx` 0.
- **Cause:** A fill has neither the order's limit nor its earlier fills, and the session applied the same limit to orders that trade as to those that only rest.
- **Fix:** An order that crosses the book or has a fill may exceed the limit by 256. A maker's fill also sets `Price`, because a maker trades at its limit except in an auction.
- **Tests:** `UnstoredOrdersTest.shouldReportThePricesOfAnUnstoredOrder` and `shouldReportThePricesOfATakerBeyondTheLimit`.
- **Cost:** Up to 80 KB for a session at its limit.
- **Second fix:** An order that has only traded as the maker, at one limit, has that limit as its average. For each pair, the session keeps the highest identifier of an unstored order for which that is false, and gives the maker's fill
  of any later order its `AvgPx`. That takes 12 bytes for each pair at the end of a checkpoint. After a checkpoint of 0.4.0 or a loss, every existing order counts as unknown.
  The tests are `shouldReportTheAveragePriceOfAMakerBeyondTheReserve`, and `shouldNotReportTheAverageOfOnlySomeFills` and `shouldNotReportTheLimitAsTheAverageAfterAReplace` as its controls.
- **Failed attempt:** Omitting an unknown `AvgPx` makes the report invalid, because FIX 4.4 requires the field. QuickFIX/J's standard dictionary refused it, so a client would lose the fill itself.
- **What remains:** With 256 partially filled orders beyond the limit, a further one that has traded as the taker or in an auction, or was changed after a fill, has `AvgPx` 0 from its second fill, and no `Price` as a taker.
  So has any older unstored order of its pair, and the cancellation of any of them. An order whose placement the session did not store has no `Price` in
  an auction, or as the taker after another protocol's replace. `UnstoredOrdersTest.shouldReportTheAveragePriceBeyondTheReserve` is expected to fail. The session's log has the missing values, but reading it back to the
  placement for each fill would let one sweep stall the session until it is disconnected. A complete fix needs the limit and the traded notional in each fill, which changes the outcome's format and the book's order record.
- **Third fix:** An order that crosses the book is now stored while it matches, also beyond the reserve. A pair matches one order at a time, so that is bounded. If it then rests without room, it joins the digest.
  The `CANCELLED` report of an order that has only traded as the maker also gets its average. The ack of a cancel does not, because it may name another session's order. The log's format is unchanged.
  `shouldReportTheAveragePriceBeyondTheReserve` and `shouldReportTheAveragePriceInTheCancellationOfAMakerBeyondTheReserve` failed before this.
- **What still remains:** A taker that rests beyond the reserve, which `shouldReportTheAveragePriceOfATakerThatRestsBeyondTheReserve` expects to fail, and the auctions and replaces above. Storing each such order's notional
  in a second table would only move the limit, because the key's other protocols can create any number of them.
