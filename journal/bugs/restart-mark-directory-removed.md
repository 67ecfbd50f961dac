# No restart mark was kept once its directory was removed

- **Found by:** independent model-run check, libraries 11.
- **Symptom:** After a cleanup of `/dev/shm`, a replica kept no mark until its next start, so a restart during a peer's outage stopped the group.
- **Cause:** The directory was created only at startup.
- **Fix:** A write that finds no directory creates it again.
- **Test:** `TmpfsRecordTest.shouldCreateItsDirectoryAgain`.
- **Limit:** The mark returns with the replica's next batch, or when a peer fails.
