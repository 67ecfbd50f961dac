# A restore took the older of two backups of one group

- **Found by:** independent model-run check.
- **Symptom:** A mirror that deletes no files held backups from two replicas. The restore exited with 0, and had 5 of 10 orders.
- **Cause:** `JournalBackup.readManifest` took the first replica that had a manifest.
- **Fix:** It tries the manifests from the latest `start_time` on, and takes the first whose files have the same history generation as each other one, and
  the last committed entry of each of its logs, byte for byte. Otherwise the restore is refused. The time alone would fail after a step of the clock, and
  the logs' lengths alone after a complete rollback.
- **Not distinguished:** two backups that differ only in entries that neither knows to be committed. The later `start_time` decides between those.
- **Test:** `JournalBackupTest.shouldRestoreTheLaterOfTwoBackupsInAMirror` and `shouldRefuseAMirrorWhoseBackupsContradictEachOther` failed without the fix.
- **Wrong guess:** that a restore accepts files of two backups of one replica that do not continue each other. `ArchiveReader.verifyFile` already refuses them.
