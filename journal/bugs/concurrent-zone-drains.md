# Two concurrent zone drains both succeeded

- **Found by:** independent model-run check, zones 6.
- **Symptom:** two of three zones drained without `--force`.
- **Cause:** the check read the committed catalog, which a drain entered only after two commits.
- **Fix:** the drain is appended at once, and the check reads the appended catalog. It no longer counts a replica that is being replaced, a member that is being removed, or a drained gateway.
- **Tests:** `DrainStateTest.shouldRefuseOneOfTwoConcurrentZoneDrains`, `shouldNotCountAReplicaWhoseReplacementHasNotCommitted` and `shouldNotCountAGatewayThatIsDrainingOrBeingRemoved`.
