# A leftover directory of another cluster replaced the catalog

- **Found by:** independent model-run check, admin-11.
- **Symptom:** after a gateway started on a test cluster's directory, BTC-USD had another symbol and tick size, and a disabled account traded.
- **Cause:** the leader appended any node's copy with a higher version, which is a wall-clock time, as if the journal had been restored.
- **Fix:** `Catalog.supersedes` compares versions only within one `clusterId`. A coordinator that has no identifier yet adopts a copy only if it names
  an accepted secret, or once the log shows that it is this cluster's (`CatalogCopies`). Commands use the cluster that most local copies name.
  The identifier is derived from the log's first catalog, so a backup of 0.2.0 gets the same one as its upgraded cluster.
- **Tests:** `ForeignCatalogTest`, `StoredDataIT.shouldKeepTheClusterIdAfterAnInterruptedUpgradeAndARestore`.
- **Cost:** at the first start after an upgrade, gateways and feeds wait until a leader has committed the identifier.
