# A key that was created after the backup traded after a restore

- **Found by:** independent model-run check, restore-4, and a suspicion about `KeyIssuer.createKey`.
- **Symptom:** The key was not listed and could not be revoked, but it traded. Its session identifier could go to another account.
- **Cause:** A signature suffices for a login, and no leader could tell that the key registry had been restored.
- **Fix:** The leader learns the disk generation of group 0 with its takeover. If that has increased, or a loss was accepted, it revokes
  every identifier that can have been issued since, and continues above them. That change takes the next catalog version instead of one from the
  clock, so a node's newer copy is still recovered. Restored replicas share one generation; otherwise the next leader saw a second restore.
  The keys that such a copy covers stay valid and revocable, with their revocations.
- **Test:** `LostEntriesTest.shouldRevokeKeysCreatedAfterBackupAndNotReuseTheirSessions` and `shouldRecoverKeysAndRevocationsFromCopyThatReturnsAfterRestore`.
- **Cost:** each restore uses 1,000,000 of the 500,000,000 identifiers.
- **Open:** a second restore from a backup that predates the first knows nothing of the first. It covers the keys created in between only
  up to one per 2 s (`shouldRevokeKeysCreatedBetweenTwoRestoresOfOneBackup`). No range can cover them all; a key's signature would have to include
  the generation that issued it.
