# The console forgot a halt

- **Found by:** independent model-run check, console-3.
- **Symptom:** After a halt of 10 s, "Did traders notice" was a green "No", and the history had no row.
- **Cause:** Only the current trading status was known.
- **Fix:** The coordinator records halts and cancel-only periods like outages, in a log of their own.
- **Test:** `OverviewTest.shouldRecordAHaltApartFromOutages`, `ConsoleIT.shouldSayWhatCannotTradeAndWhatToDoOnTheFirstScreenOfAPhone`.
