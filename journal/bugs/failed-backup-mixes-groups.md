# A failed backup left one group newer than the catalog

- **Found by:** independent model-run check, restore-2.
- **Symptom:** With two groups, a repeated backup failed on group 0. After a restore, logins were refused, and a new pair inherited
  the book of a pair that the catalog lacked.
- **Cause:** Each group's `backup.json` was replaced as soon as its files were copied, and group 0 is copied last.
- **Fix:** Manifests are written as `backup.json.pending`, and renamed once every group is copied, group 0's first. A stop between two
  renames leaves group 0 newer, as in any backup. `journal restore` refuses a group that 0.2.0 left newer than group 0.
- **Test:** `JournalBackupTest.shouldKeepPreviousBackupOfEveryGroupIfOneGroupFails` and `shouldRefuseToRestoreGroupThatIsNewerThanCatalog`.
