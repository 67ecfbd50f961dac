# A replica served the offload volume of a discarded history

- **Found by:** independent model-run check of the operator's tools, after a lead of the recovery report.
- **Symptom:** After a restore, one replica started with its earlier offload volume. `status` was ready, and an export and a new backup exited with 0 with the discarded history's trades.
- **Cause:** An archive file names its cluster and member, but not its history. Where the ranges did not meet, the repair rewrote the later, correct file.
- **Fix:** The replica's own disk lists the footer checksum of each offloaded file (`OffloadedChecksums`), and every read of an index checks it. A file with another checksum is never
  overwritten, because an operator may still return to its history. If the newest offloaded file is foreign, the whole volume counts as unavailable. A returning volume is searched for missing files at once.
- **Test:** `ArchiveMaintenanceTest.shouldNeitherServeNorOverwriteOffloadedFilesOfAnotherHistory` and `shouldListFilesThatAnEarlierReleaseHasOffloaded`.
- **Rejected:** An identifier for the whole volume. A snapshot of the same volume from a discarded history would have it too.
- **Cost:** 16 bytes and two syncs per offloaded file. The files that 0.4.0 has offloaded are trusted when they are first listed, at 64 files per second.
- **A replica on an older disk** stopped offloading, because its own later files were on the volume. `UnlistedFileCheck` now renames the file that blocks a move, if the peers confirm
  its last entries and those of the volume's newest file. The second condition protects a copy of the cluster that shares the volume, whose older files have only common entries.
  Nothing is deleted, because a copy that has offloaded no diverging entry yet passes both. The tests are `shouldOffloadAgainAfterReturningToAnOlderDisk` and
  `shouldKeepEveryFileOfAVolumeWhoseNewestFileIsOfAnotherHistory`.
- **A backup that succeeds after such files were swapped in is correct.** In two runs under recorded load, the discarded history's files replaced the offloaded ones of each group's first replica while it ran.
  A backup to a new directory waited for 18 and 35 s, and then copied the second replica. Its restore had every order, fill and transfer that was acknowledged before the backup.
