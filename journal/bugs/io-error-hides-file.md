# An I/O error made a file appear absent

- **Found by:** model-run code review of `FileDisk.listFiles`.
- **Symptom:** A file whose attributes could not be read was not listed, so a replica could start without a segment and report nothing.
- **Cause:** `Files.isRegularFile` returns false on any error, as does `Files.exists` in `syncDirectory`.
- **Fix:** Only a missing file counts as absent; any other error is thrown.
- **Test:** `FileDiskTest.shouldNotOmitEntryWhoseAttributesAreUnreadable`.
