# A second restore refused unregistered keys, and kept their orders

- **Found by:** a lead of an independent model-run check of the upgrade from 0.4.0, reproduced on real processes.
- **Symptom:** A restore of group 0 left a later key valid but unregistered. After `secret commit --keep-unregistered-keys` and a second restore of the same backup, its login failed with `authentication_failed`. Its order in group 1 stayed in the book.
- **Cause:** The import of a surviving catalog took over the key's range, but not the earlier secret that the catalog held for it. The range counted as valid, so `access confirm` cancelled nothing.
- **Fix:** `SecretRotation.importRangeSecrets` adds each such secret for the intersection of its range with the log's unregistered ranges. The old secret gains no other session and no revoked one. The format is unchanged, so the fix needs no finalization.
- **Test:** `RestoreWithNewSecretTest.shouldKeepUnregisteredKeysAfterARotationAndASecondRestore`, and the two tests of the import in `SecretRotationTest`.
- **Cost and limits:** `key list` and `access show` can list overlapping ranges. The leader needs the surviving catalog's secret to decrypt the earlier ones.
