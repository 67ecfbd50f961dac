# Exports and market data showed orders that the funds check had cancelled

- **Found by:** independent model-run check, operator 5.
- **Symptom:** After `pair set --funds-check`, `export book` listed 28,976 of 30,000 cancelled orders, and subscribers received partly emptied books.
- **Cause:** The matcher empties a book in steps, after a delisting and at the start of the funds check. Both readers knew only the first case.
- **Fix:** They ask the matcher, by `BookReader.isBookCancelled`. Unlike a delisted pair, this one trades again, so the follower continues at the first accepted order.
- **Test:** `ExportQueriesTest.shouldOmitTheOrdersThatTheFundsCheckHasCancelled` and `BookFollowerTest.shouldRemoveUnfundedOrdersAtOnceAndFollowTheFundedOnes`.
