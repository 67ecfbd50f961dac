# The console migrated a pair that had already moved

- **Found by:** independent model-run check, console-1.
- **Symptom:** confirming "Migrate from partition-0" after the policy had moved the pair took it off its spare.
- **Cause:** the request did not name the source that the dialog showed.
- **Fix:** the console sends `source_partition_id`, and the leader refuses the request if another partition owns the pair.
- **Test:** `AdminServiceTest.shouldRefuseAMigrationFromAFormerOwner`.
