# One damaged archive file made every backup fail

- **Found by:** independent model-run check, restore-11, and a suspicion about `JournalBackup.isSameFile`.
- **Symptom:** Every backup failed until the scrub reached the file. A repair of the newest copied file then made the directory unusable.
- **Cause:** The replica served raw bytes and never learned of the damage. A repaired file has no state records, and the command compared whole files.
- **Fix:** The replica verifies a file before its first chunk, and answers once it has repaired it. The command compares only the blocks
  of entries, and names the replica in its error.
- **Test:** `JournalBackupTest.shouldRepairDamagedFileThatBackupReads` and `shouldContinueBackupAfterSourceHasRepairedItsNewestFile`.
- **Cost:** the replica reads each file twice. A repair of several adjacent files divides their entries anew; if the newest copied file
  is among them, the command still asks for a new directory.
