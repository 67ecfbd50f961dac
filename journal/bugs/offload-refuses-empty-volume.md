# `journal offload` refused an empty volume

- **Found by:** a lead of an independent model-run check.
- **Symptom:** With an ext4 volume at `DIR/MEMBER`, the command failed with "the directory is not empty".
- **Cause:** It counted `lost+found`.
- **Fix:** `ArchiveDirectories` omits that name.
- **Test:** `JournalBackupTest.shouldRestoreOldFilesToOffloadDirectory`.
