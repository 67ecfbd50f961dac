# A repeated backup skipped a file that the replica had rewritten

- **Found by:** independent model-run check, operator 3.
- **Symptom:** The source returned to an older disk, and archived 490 orders under the identifier of the backup's empty newest file. The next backup exited with 0 without them.
- **Cause:** The comparison of the newest file ignored everything after the backup's own blocks, and nothing checked the result. A directory of another history could pass
  in the same way.
- **Fix:** The source's new file must have a higher identifier than every copied one, so at least one file is copied, and it must continue every log exactly. Unless the
  newest copied file equals the source's including its state records, the directory must also have the voters' disk generation. The [proof](../backup-proof.md) then checks the result.
- **Test:** `BackupCompletenessTest.shouldRefuseDirectoryWhoseEmptyFilesTheSourceHasRewritten`, `shouldRefuseDirectoryOfAnotherHistory` and `JournalSimulationTest`.
