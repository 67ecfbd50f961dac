# Concurrent backups left the directory without a restorable backup

- **Found by:** independent model-run check, operator8-1.
- **Symptom:** With two groups, a `journal backup` that started while another copied group 0 failed. The first succeeded, but
  `journal restore` then refused the directory, because group 1 was newer than group 0.
- **Cause:** Each group's directory was locked only while it was copied. The second command overwrote the first one's
  `backup.json.pending`, and the first renamed it. Each group also had its own `startTime`, so a backward clock step had the same effect.
- **Fix:** The command locks the backup directory until it has renamed every manifest, and reads the clock once. A restore takes no lock,
  so it still reads a read-only directory.
- **Test:** `JournalBackupTest.shouldRejectConcurrentBackupToSameDirectory` and `shouldUseSameStartTimeForAllGroups`.
