# A backup could hold an order without its login or its pair

- **Found by:** model-run code review of `BackupServer.advanceRequest`.
- **Symptom:** With a source that had just begun to lag on the session registry or the catalog, the backup had later entries of other logs that depended on
  the missing ones.
- **Cause:** The source checked only that it held what was committed before the command started, but archives everything that it has received since.
- **Fix:** A source in group 0 asks its peers for the ends of those two logs when it closes the segment, and closes another if no peer confirms them.
- **Test:** `BackupCutTest`.
- **Cost:** a login that commits within that round trip causes another attempt, and so another small archive file.
