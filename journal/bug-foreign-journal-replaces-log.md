# Another cluster's journal replaced the committed log

- **Found by:** independent model-run check, public-1, and a suspicion from reading `ArchiveDirectories.configureOffload`.
- **Symptom:** with one replica on a staging cluster's directory, the cluster was ready, the two intact replicas copied the foreign entries, and
  acknowledged orders left the book.
- **Cause:** no stored data named its cluster, and epochs and sequences start equally in every cluster.
- **Fix:** the catalog has a `clusterId`. Each directory of a replica has a marker with it (`ClusterMarkers`), including checkpoints and the offload
  directory, and the replica does not start if they disagree. `LinkHandshake` refuses a peer with another identifier, so a foreign replica
  neither votes nor serves reads. A process without one links with a single cluster (`ClusterIdentity`). Otherwise an emptied replica would
  merge the logs of an intact and a foreign peer.
- **Tests:** `TransportSecurityTest`, `LiveCatalogTest.shouldRefuseAReplicaWithAPartOfAnotherCluster`, `ClusterIdentityIT`.
- **Cost:** restarted replicas wait for a foreign peer as for a stopped one, until it is emptied. An empty member that a foreign one answers first
  must be restarted, and emptied again if it has stored that catalog.
- **Limit:** the journal of a cluster that never ran this release names no cluster, and is adopted.
