# A key that was created after the backup traded after a restore

- **Found by:** independent model-run check, restore-4, and a suspicion about `KeyIssuer.createKey`.
- **Symptom:** The key was not listed and could not be revoked, but it traded. Its session identifier could go to another account.
- **Cause:** A signature suffices for a login, and no leader could tell that the key registry had been restored.
- **Fix:** The leader learns the disk generation of group 0 with its takeover. If that has increased, or a loss was accepted, it revokes
  every identifier that can have been issued since, and continues above them. A node's newer copy is
  merged. Restored replicas share one generation; otherwise the next leader saw a second restore.
  The keys that such a copy covers stay valid and revocable, with their revocations.
- **Test:** `RestoredAccessTest.shouldRevokeKeysCreatedAfterBackupAndNotReuseTheirSessions` and `shouldRecoverKeysAndRevocationsFromCopyThatReturnsAfterRestore`.
- **Cost:** each restore uses 1,000,000 of the 500,000,000 identifiers.
- **Second restore:** a restore from a backup that predates an earlier restore knows nothing of that, and no range can cover the keys created in between.
  So a key's signed nonce starts with the time of the last restore, and a key above a lost range must name at least that range's
  (`shouldRevokeKeysCreatedBetweenTwoRestoresOfOneBackup`). The nonce keeps 96 random bits. That test requires a failed authentication on every gateway; the other two require a revoked session.
