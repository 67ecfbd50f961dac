# The warm-up keeps a node from starting on a full disk

- **Found by:** independent model-run check, review-10.
- **Symptom:** A gateway or partition exited at start-up with "No space left on device".
- **Cause:** `WarmUpCluster` logged a failure of its workload, but not the `IOException` of creating or deleting its directory.
- **Fix:** Those are logged too, and the node starts.
- **Test:** `GatewayWarmUpTest.shouldSkipTheWarmUpIfItsDirectoryCannotBeCreated`.
