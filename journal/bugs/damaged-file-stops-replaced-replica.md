# One damaged byte stopped a replaced replica that offloads

- **Found by:** independent model-run check.
- **Symptom:** The replica renamed every local archive file, and did not start.
- **Cause:** Files that were copied from the peers have no state. Without a local file with a state, a replica that does not offload copies its history again, but one that offloads gave up.
- **Fix:** It forgets its offloaded files, and copies its history too. Each move then [replaces the file on the volume](offload-volume-of-another-history.md).
- **Test:** `DamagedCopiedArchiveTest.shouldRepairTheNewestFilesAndOffloadAgain`.
- **Cost:** The volume holds the history twice, until an operator deletes the files with the suffix `.replaced`.
