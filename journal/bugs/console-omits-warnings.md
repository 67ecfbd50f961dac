# The console omitted the status's warnings

- **Found by:** independent model-run check of the console, fault 7.
- **Symptom:** With two drained gateways, the page said only "Ready" and "3 of 3".
- **Cause:** It never read `status.warnings`.
- **Fix:** The header counts the warnings, a section lists them, and the counts of gateways and partitions say how many are draining.
- **Test:** `ConsoleAccuracyIT.shouldShowTheWarningsOfTheStatus`.
