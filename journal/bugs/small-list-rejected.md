# A list of 600 orders was rejected as `REPORTS_PENDING`

**Found by:** independent model-run check, partition-7.

**How it showed:** It followed two mass cancels of the other side.

**Cause:** A repeated scan needs up to 2n + 1 steps for n orders, and the list had 1,024.

**Fix:** In rules version 3, those steps do not count while the account has at most 1,024 orders in the book.

**Tests:** `ScanIndependenceTest.shouldListSmallAccountDuringRepeatedScan`.
