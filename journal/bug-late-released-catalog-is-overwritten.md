# A late `.catalog` of release 0.2.0 was overwritten instead of merged

- **Found by:** independent model-run check, restore4-5.
- **Symptom:** A backup of 0.2.0 was restored with 0.3.0 while a gateway was down. After its return, a revocation and a pair that only its copy had were gone.
- **Cause:** A node offered its copy only if that had the cluster's identifier, which no catalog of 0.2.0 has.
- **Fix:** A copy without an identifier is merged if it names the cluster's secret and the log has skipped its version.
- **Test:** `LateCatalogCopyTest.shouldMergeACopyWithoutAClusterIdOnlyIfItNamesTheSecret`.
- **Limits:** Such a copy is still overwritten after a change of the secret. One of another cluster with the same secret cannot be told apart, as in 0.2.0.
- **Still open, expected to fail:** `LateCatalogCopyTest.shouldMergeACopyWithoutAClusterIdAfterASecretChange`, which passes with an unchanged secret, and
  `shouldNotMergeAForeignCopyWithoutAClusterId`, which passes if the copy has another cluster's identifier.
