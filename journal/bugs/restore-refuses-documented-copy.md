# A restore refused the documented procedure for a separate copy

- **Found by:** independent model-run check, recovery 7.
- **Symptom:** A file with new addresses and its own `cluster_id` was refused as another cluster's, although the manual describes it as a copy.
- **Cause:** The check looked only at `--as-copy`.
- **Fix:** Such a file implies a copy if the data directory is new and the secret is the backup's.
- **Options:** Other addresses alone, as the report suggested, would also describe [a wrong backup](restore-accepts-foreign-backup.md) on an emptied production machine.
- **Test:** `RestoredIdentityTest.shouldCreateACopyOnANewMachineWithOtherAddresses`.
