# The status of a rejected quote buy had its amount as `Price`

- **Found by:** an independent model-run check, protocols 7.
- **How it showed:** A status request for a rejected market buy with `CashOrderQty=500` returned `44=50000000000.00`.
- **Cause:** A request keeps the amount in its price field. The order copied it, and only an accepted ack replaced it.
- **Fix:** No report of such an order has a `Price`. The encoder decides this, because stored orders already have the amount.
- **Test:** `FundsAndAuctionTest.shouldCheckFundsAndReportFeesAndAllowances`.
