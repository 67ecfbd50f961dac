# A late `.catalog` of release 0.2.0 was overwritten instead of merged

- **Found by:** independent model-run check, restore4-5.
- **Symptom:** A backup of 0.2.0 was restored with 0.3.0 while a gateway was down. After its return, a revocation and a pair that only its copy had were gone.
- **Cause:** A node offered its copy only if that had the cluster's identifier, which no catalog of 0.2.0 has.
- **Fix:** A copy without an identifier is merged if the log has skipped its version, and it has one of the cluster's secrets and one of its addresses. The upgrade records
  both, so either may change afterwards. A node records its copy's addresses before the cluster file replaces them. The first fix compared only the current secret,
  which lost the own copy after a change of the secret, and merged that of another cluster with the same secret.
- **Test:** `LateCatalogCopyTest.shouldMergeACopyWithoutAClusterIdOnlyIfItNamesTheSecret` and `shouldNotMergeAForeignCopyWithoutAClusterId`.
  `shouldMergeACopyWithoutAClusterIdAfterASecretChange` moved to `RestoredCatalogTest`, because only a cluster with a log of 0.2.0 can own such a copy.
- **Limit:** A copy of another cluster with the same secret and an equal address cannot be told apart. Before the upgrade's first commit, the secret alone decides, as in 0.2.0.
