# A restore from before a rotation revoked the keys of 0.1.0

- **Found by:** independent model-run check, operator5-1.
- **Symptom:** A backup from before a secret rotation was restored with the current secret. The commands exited with 0, every key
  of 0.1.0 was revoked, and its orders were cancelled.
- **Cause:** An unregistered key needs the secret that signed it, which the backup's catalog holds only under the secrets of its
  time. The leader revokes a range whose secret it lacks.
- **Fix:** `journal restore` refuses such a backup before it writes anything, and names the files for both secrets. Without the
  old secret these keys cannot be verified at all, so `--revoke-unregistered-keys` lets the operator accept their revocation.
- **Test:** `StoredDataIT.shouldRefuseARestoreThatWouldRevokeUnregisteredKeys`.
