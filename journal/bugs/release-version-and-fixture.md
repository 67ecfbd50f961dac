# Release 0.2.0 calls itself 0.1.0, and had no stored-data fixture

- **Found by:** independent model-run check, K32.
- **Symptom:** `beacon --version` printed 0.1.0, and no test opened data or a backup that 0aabf4a had written.
- **Cause:** The Maven version was never raised.
- **Fix:** The version is 0.3.0. `fixtures/0.2.0.zip` was written by the product code of 0aabf4a; only the test-side writer was
  extended, to add a backup.
- **Test:** `StoredDataIT`, with `shouldRestoreTheBackupOfEveryRelease`.
