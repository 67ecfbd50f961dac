# A backup that succeeded could not be restored after a journal group was added or removed

- **Found by:** independent model-run check, backup9-1 and backup9-2.
- **Symptom:** `journal backup` exited with 0, and `journal restore` refused the directory. Either a group and its first pair were added while
  the backup ran, or the directory still had the manifest of a group that had since been removed.
- **Cause:** The backup took its groups from the catalog that it had read at its start, and not from the one that it had copied.
- **Fix:** It reads the copied catalog. If that has logs in a group that was not copied, it fails before it replaces a manifest. It then deletes the
  manifests of groups that the catalog no longer has; their files stay.
- **Tests:** `JournalBackupTest.shouldKeepPreviousBackupIfAGroupWithAPairIsAddedDuringTheCopy` and `shouldDropTheManifestOfARemovedGroup`.
- **Cost:** Each backup reads the catalog's log from its own copy.
