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
- **Open:** one such replica is adopted (`DiscardedHistoryTest.shouldNotAdoptForeignDiskThatNamesNoCluster`). Its files are like those of an interrupted upgrade,
  and the secret's fingerprint in `.catalog` also differs after a permitted replacement of the secret. An empty member cannot tell which of two
  clusters with its secret is its own (`TransportSecurityTest.shouldJoinItsClusterAfterAForeignMemberAnswersFirst`); the cluster file would have to name it.
