# A replica refuses an offloaded file that 0.4.0 has repaired (open)

- **Found by:** independent model-run check of the fix for offload volumes of another history, which has caused it.
- **Symptom:** After going back to 0.4.0, a repair and another upgrade, the replica reported its own file as one of another history. No data was lost.
- **Cause:** Release 0.4.0 does not update `offloaded-checksums`, and a rewritten file has another checksum.
- **Fix:** None has been tried. The list stays, because without it a replica serves a discarded history.
- **Test:** `ArchiveMaintenanceTest.shouldAcceptAnOffloadedFileThatAnEarlierReleaseHasRepaired` is expected to fail.
