# A restored copy traded in the original cluster

- **Found by:** independent model-run check, public-2.
- **Symptom:** an order that was sent to a rehearsal's gateway traded in production.
- **Cause:** the restored catalog kept each member that a command had added, at its original address, and the copy has the original's secret.
- **Fix:** a cluster file in which every coordinator and replica has a new address replaces all stored members (`MemberNumbering.applyRelocation`).
  For any other file, `journal restore` reads the backup's catalog (`RestoredMembers`). It refuses a file whose replicas the cluster would ignore, and
  names the members that stay although the file omits them. `restored_journals` moves replicas explicitly, without a quorum. A backup and a restored
  journal name their cluster.
- **Tests:** `ClusterIdentityIT.shouldRestoreAtOtherAddressesOnlyIfTheClusterFileSaysSo`, `JournalBackupTest.shouldNameTheClusterInABackupAndInARestoredJournal`.
- **Rejected designs:** a new `clusterId` for a restored cluster would discard the surviving nodes' later revocations and their evidence of lost
  entries. A `.catalog` that the restore writes with the new addresses would lose against any newer copy.
- **Limit:** a file that lists only addresses that the original's replicas have or had describes the original, so such a restore is not a separate copy.
