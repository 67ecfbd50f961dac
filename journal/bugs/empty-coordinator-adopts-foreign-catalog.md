# A coordinator without a stored catalog adopts another cluster's

- **Status:** Fixed in 834d3097. A member [knows its cluster](../cluster-identity.md) before its first link, so no foreign copy reaches it.
- **Found by:** `ForeignCatalogTest.shouldIgnoreTheCopyOfAnotherClusterWithTheSameSecret`, when an additional message changed its schedule.
- **Symptom:** A node has the catalog of another cluster with the same secret. If that copy is the first to reach a coordinator that has none,
  the coordinator stops when it is elected: "this coordinator has the catalog of another cluster than the journal's".
- **Cause:** Without a `clusterId` in the view, `CatalogCopies.tryAdoptCopy` decides by the secret.
- **Why it stayed open at first:** Waiting for the log would identify the cluster, but the coordinator may need a node's copy to find replicas that have moved.
- **Test:** `TransportSecurityTest.shouldJoinItsClusterAfterAForeignMemberAnswersFirst`. The fix removed `ForeignCatalogTest` together with the adoption that it tested.
