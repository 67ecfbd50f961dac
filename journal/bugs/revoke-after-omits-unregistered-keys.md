# `key revoke-after 0` left the keys of release 0.1.0 valid

- **Found by:** a model-run comparison of the documents (C14), and the project's notes (K14).
- **Symptom:** the changelog offers the command to invalidate every key after a leak, but the old secret could still imitate unregistered keys.
- **Cause:** it revoked only the registry's keys.
- **Fix:** it also revokes the unregistered ranges above the session. With 0 it deletes their secrets from the catalog.
- **Test:** `ConfirmedRestrictionTest.shouldRevokeUnregisteredKeysAfterSession`.
- **Limit:** a rotation alone still keeps those keys valid, because an imitation cannot be told from the original. Links that the old
  secret opened stay open until a restart.
