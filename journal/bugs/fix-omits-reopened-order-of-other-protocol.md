# After a restore, FIX neither reported nor listed a reopened order of another protocol

- **Found by:** an independent model-run check of the clients.
- **How it showed:** A key placed an order over WebSocket, and its FIX session later cancelled it. The pair's group was restored. The order was open again, but got no `JOURNAL_LOSS` report, and a mass status omitted it.
- **Cause:** `PairRebuild` followed only the orders that the session had placed or still had as open. It did not correct the digest of unstored orders either.
- **Fix:** It follows every order of the chain. Those of other protocols are stored and reported within the usual limit, and the rest replace the pair's digest.
- **Test:** `ReopenedOrdersTest`.
