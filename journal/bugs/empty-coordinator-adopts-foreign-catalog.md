# A coordinator without a stored catalog adopts another cluster's

- **Status:** Open. No fix was attempted.
- **Found by:** `ForeignCatalogTest.shouldIgnoreTheCopyOfAnotherClusterWithTheSameSecret`, when an additional message changed its schedule.
- **Symptom:** A node has the catalog of another cluster with the same secret. If that copy is the first to reach a coordinator that has none,
  the coordinator stops when it is elected: "this coordinator has the catalog of another cluster than the journal's".
- **Cause:** Without a `clusterId` in the view, `CatalogCopies.tryAdoptCopy` decides by the secret.
- **Why it is open:** Waiting for the log would identify the cluster, but the coordinator may need a node's copy to find replicas that have moved.
- **Test:** `ForeignCatalogTest.shouldIgnoreTheCopyOfAnotherClusterThatArrivesFirst` is expected to fail.
