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
- **A journal from before 0.3.0** names no cluster. The leader now compares the identifier that it derives from the log with its own
  (`RestoredCatalogTest.shouldRefuseAReleasedJournalOfAnotherCluster`).
  A single such replica refuses to start if its `.catalog` has another secret and no address of the cluster file
  (`LiveCatalogTest.shouldRefuseAReleasedCopyWithAnotherSecretAndOtherAddresses`). An upgrade that also changes both must delete that file.
- **One replica of 0.2.0,** fixed in 834d3097, since which data that names no cluster needs `upgrade adopt`. Before that, it was adopted if only one of the two differed, or it had no `.catalog`.
  Its files are then those of an own replica that missed the upgrade and a permitted change of the secret or the addresses. Its peers cannot outvote it: after one
  of them has lost its disk, it may hold the only copy of committed entries.
- **An empty member,** fixed in 834d3097 by [naming the cluster](../cluster-identity.md) in advance (`TransportSecurityTest.shouldJoinItsClusterAfterAForeignMemberAnswersFirst`): before that, its inputs were the secret, the cluster file and the answers. These
  are the same whether the first peer is its own and the others are down, or that peer is foreign and the others are slow. It must join in the first case, and so joins
  in the second. Changing the cluster later would combine the entries that it has copied with another cluster's. Only an operator who names the cluster could decide.
