# A repeated backup failed while its previous source was down

- **Found by:** independent model-run check.
- **Symptom:** With two voting replicas, `journal backup` failed with `only a new directory can use another replica`. It also failed after that source was replaced.
- **Cause:** Each replica closes its segments at other entries, so only the same disk can continue a backup's files, and `JournalBackup.copyGroup` tried no other.
- **Fix:** It copies another voter into that replica's own subdirectory. The earlier manifest is deleted only after the new one is in place, and only if the new
  files [hold its entries](restore-selects-older-backup.md). A backup from before a restore or a rollback is therefore never replaced. The earlier files stay, so a
  change back to that replica copies only the new ones. If that replica was replaced meanwhile, they are overwritten; a first version failed there.
- **Cost:** The first change to a replica copies its whole archive.
- **Test:** `JournalBackupTest.shouldCopyAnotherReplicaWhileThePreviousSourceIsDown` and `shouldCopyAnotherReplicaAfterThePreviousSourceWasReplaced` failed without the
  fix. `shouldKeepABackupWhoseEntriesTheClusterLacks` covers the comparison.
