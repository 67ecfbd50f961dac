# A replica refused an offloaded file that 0.4.0 had repaired

- **Found by:** independent model-run check of the fix for offload volumes of another history, which has caused it.
- **Symptom:** After going back to 0.4.0, a repair and another upgrade, the replica reported its own file as one of another history. No data was lost.
- **Cause:** Release 0.4.0 does not update `offloaded-checksums`, and a rewritten file has another checksum.
- **Fix:** `UnlistedFileCheck` lists such a file if it has no state, as every rewrite, if its ranges meet those of its neighbors, and if a peer has each log's last entry with the same timestamp.
  That also applies to the newest offloaded file, which makes the whole volume count as foreign until then.
- **Tests:** `ArchiveMaintenanceTest.shouldAcceptAnOffloadedFileThatAnEarlierReleaseHasRepaired` and `shouldRefuseARepairedFileOfAnotherHistory`.
