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
- **Still open:** A generation is the second of the restore. An original and its copy whose leaders record their restores in the same second share it,
  and accept each other's keys. `shouldRefuseAKeyOfACopyThatWasRestoredInTheSameSecond` is expected to fail.
- **Test:** `CopiedClusterKeysTest`, and `ClusterIdentityIT.shouldKeepARestoredCopyOutOfTheOriginalCluster` for the tokens.
