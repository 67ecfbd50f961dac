# A secret that was rotated out could still imitate keys of 0.1.0

- **Cause:** a key of 0.1.0 is a signature of its claims, and that release recorded no keys. The catalog therefore keeps the old secret for their range of sessions.
- **Why no rotation can keep them safely:** the holder of the old secret computes the same bytes as the key's owner has. Registering a key at its first use would
  register the imitation too.
- **Fix:** `secret commit` refuses while an unregistered range is valid, so its success means that the old secret creates no key. Revoking them by itself would cancel
  traders' orders without a decision, so the operator runs `key revoke-unregistered`, or accepts the risk with `--keep-unregistered-keys`.
- **Test:** `StoredDataIT.shouldCommitASecretOnlyOnceTheOldOneCannotCreateKeys`.
