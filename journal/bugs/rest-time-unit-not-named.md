# No REST error named the unit of a time

- **Found by:** independent model-run check, reports 10.
- **Symptom:** An ISO 8601 time got an error about an integer, and a time in seconds was read as January 1970.
- **Cause:** Times used the check of all integers.
- **Fix:** The error names milliseconds, and a value with 10 digits gets it too.
- **Test:** `TimeParameterTest`.
