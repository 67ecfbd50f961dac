- **Fix:** `UnlistedFileCheck` lists such a file if it has no state, as every rewrite, if its ranges meet those of its neighbors, and if a peer has each log's last entry with the same timestamp.
  That also applies to the newest offloaded file, which makes the whole volume count as foreign until then.
- **Tests:** `ArchiveMaintenanceTest.shouldAcceptAnOffloadedFileThatAnEarlierReleaseHasRepaired` and `shouldRefuseARepairedFileOfAnotherHistory`.
