# `export order` omitted the cancellation by another session

**Found by:** independent model-run check, restore-8.

**How it showed:** With `--order-id`, the rows ended at the cancel's ack.

**Cause:** The scan ended at the first outcome without remaining quantity.

**Fix:** It ends after that outcome's entry.

**Tests:** `ExportQueriesTest.shouldExportTheCancellationByAnotherSession`.
