# One unreadable sector kept a replica from starting

- **Found by:** independent model-run check, journal-5.
- **Symptom:** `cannot load the journal: Input/output error` without an end and without a file name, also from `journal check`.
- **Cause:** A read error of a segment or of the newest archive file was always taken as transient.
- **Fix:** The error names the file. After 20 failed loads it counts as damage, so the file is renamed and the replica recovers from its
  peers. An error on opening a file, such as a missing permission, never counts as damage.
- **Test:** `IoErrorTest.shouldStartWithUnreadableNewestFile`.
