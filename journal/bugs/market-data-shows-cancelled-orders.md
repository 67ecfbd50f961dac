# Market data showed mass-cancelled orders

**Found by:** independent model-run check, leads-4.

**How it showed:** A level of 300,000 cancelled orders shrank over 187 updates.

**Cause:** `BookFollower` removed an order at its `CANCELLED` report.

**Fix:** It removes the orders with the cancelling entry or the delisting, and ignores their later reports. `PendingCancellations`
finds them in bounded slices. Nothing is published in between, because those changes share one sequence. `market_data_check.py`
expects the same.

**Tests:** `BookFollowerTest`, `MarketDataTest.shouldRemoveMassCancelledOrdersInOneStep`.

**Cost:** A cancellation of over 2,000 levels sends each book subscriber a new snapshot. The follower counts live orders by
session and account.
