# The console named only three halted pairs

- **Found by:** independent model-run check of the console, fault 9.
- **Symptom:** Among 2,000 pairs, no search found the halted ones behind "and 2 more".
- **Cause:** The search matched only symbols and owners.
- **Fix:** It also matches a trading status.
- **Test:** `ConsoleAccuracyIT.shouldFindEveryHaltedPairByItsStatus`.
