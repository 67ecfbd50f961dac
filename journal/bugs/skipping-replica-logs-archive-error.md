# A restarted replica logged `entry is in no archive file` without a fault

- **Found by:** independent model-run check, as a lead.
- **Symptom:** A replica that was far behind its peers logged `archive read failed` during its recovery. No data was missing.
- **Cause:** It skips the entries that both peers have archived, which commits them before `ArchiveRange` has their gap. `ReadServer` failed new
  reads during that time, but passed reads that were already waiting to the archive.
- **Fix:** It fails those too. The reader gets the same result as before, and uses another replica.
- **Test:** `ReplacementTest.shouldLogNoErrorForWaitingReadOfSkippedEntries`.
