# A rehearsal's key traded in the original, and could not be revoked

- **Found by:** independent model-run check, recovery 1.
- **Symptom:** A key that a restored copy had created logged in to the original and cancelled an order. The original did not list it, and no command revoked it.
  The copy's admin and monitoring tokens were valid in the original too.
- **Cause:** The copy has the original's secret. A key names the restore after which it was issued, but a node refused only a generation that was too low.
  Tokens derived from the secret alone.
- **Fix:** An issued key is valid only if the catalog has recorded the restore that it names. A catalog can be outdated, so a generation above all recorded ones gets
  the retryable `UNAVAILABLE`. `key admin-token` and `key monitoring-token` derive their token from the secret and the cluster identifier.
- **Options:** Signing the cluster identifier into keys needs a feature level, does not refuse the keys that copies have already issued, and would make the backup's keys
  invalid in the copy. Requiring another secret for a copy fails when the original's secret was rotated after the backup, because the restore cannot know that secret.
- **Cost:** A newly printed token works only on members that run 0.5.0. A member still accepts the token of the secret alone, because a new machine asks the leader for the cluster
  identifier with it, and because scrapers have it.
- **Restores in the same second:** A generation is the second of the restore, so an original and its copy could share it, and accepted each other's keys. A model-run reading of the manual's caveats found that.
  From feature level 3 on, a restore has a random `restore_id`, which the last 8 bytes of each of its keys also sign. The nonce keeps its random bytes, and the first 8 bytes of the signature still decide whether a refusal is retryable.
  Release 0.4.0 would refuse such keys, so two restores below that level still need different seconds or secrets. Random bits in the generation were no option: it has 32 bits, and release 0.4.0 orders restores by it.
- **Test:** `CopiedClusterKeysTest`, `LateCatalogCopyTest.shouldSignTheRestoreIdIntoNewKeys`, and `ClusterIdentityIT.shouldKeepARestoredCopyOutOfTheOriginalCluster` for the tokens.
- **Still open:** Two restores in the same second below feature level 3. `SimultaneousRestoresTest.shouldRefuseAKeyOfTheCopyBeforeTheFinalization` is expected to fail, and `shouldRefuseAKeyOfTheCopy` is the control.
