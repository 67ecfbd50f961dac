# `export book` listed cancelled orders

**Found by:** independent model-run check, restore-7.

**How it showed:** After a mass cancel of 3,000 orders, the book had 1,976 rows.

**Cause:** `BookReader` visited orders whose `CANCELLED` was pending.

**Fix:** It skips them, and a delisted pair's book is empty.

**Tests:** `ExportQueriesTest.shouldOmitCancelledOrdersWhoseReportsArePending`.
