# A journal group that a restore had left out started empty

- **Found by:** independent model-run check, operator1-1.
- **Symptom:** After an interrupted `journal restore`, a repeat failed at the first finished replica. The cluster then became ready, and the pairs
  of the other group traded without their books.
- **Cause:** Three empty replicas look like a first start, and nothing in group 0 showed that the other group had entries.
- **Fix:** A repeat skips each replica that was restored from the same backup and has not voted. The catalog's log records one entry of every
  other group, which the leader looks up at a start.
- **Test:** `JournalBackupTest.shouldSkipOnlyReplicaThatWasRestoredFromSameBackup` and `OmittedGroupTest`.
- **A backup of 0.2.0** has no such record, so the leader requires any entry in the log of each group's first pair
  (`RestoredCatalogTest.shouldReportOnlyAnEmptyGroupAfterRestoringAReleasedBackup`). If that pair never had an owner, this needs an `accept-loss`.
