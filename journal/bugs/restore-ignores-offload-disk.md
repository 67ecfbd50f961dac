# An offloaded journal could not be restored on its own machines

- **Found by:** independent model-run check, restore-13.
- **Symptom:** `No space left on device` on the replica's small disk. An empty volume at `journal/archive` was refused too.
- **Cause:** The restore staged every file on the data directory's file system, and required that `journal` did not exist.
- **Fix:** It writes the files in place, and with `--offload` the older ones to that directory. The marker `journal/wal/restoring` keeps a
  replica from starting on an interrupted restore.
- **Test:** `JournalBackupTest.shouldRestoreOldFilesToOffloadDirectory` and `shouldNotLoadInterruptedRestoreUntilItIsRepeated`.
