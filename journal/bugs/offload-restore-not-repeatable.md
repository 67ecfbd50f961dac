# An interrupted `journal restore --offload` could not be repeated

- **Found by:** independent model-run check, operator3-5.
- **Symptom:** The repeat failed with "the directory is not empty".
- **Cause:** The `.keep` marker preceded the link, and then looked like another replica's.
- **Fix:** The link is first created as `offloaded.tmp`, which shows whose marker it is, and renamed last.
- **Test:** `JournalBackupTest.shouldRepeatRestoreThatWasInterruptedBeforeItsOffloadLink`.
