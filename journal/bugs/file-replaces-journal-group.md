# The cluster file replaced stored journal replicas

**Found by:** independent model-run checks, admin-7, admin-1 and restore-1.

**How it showed:** Three replicas that were appended to the file took the names of a group that a command had added, and its pairs
lost their journal. After `member replace` to a peer's former address, the file gave two replicas the same address.

**Cause:** `MemberNumbering` identified a replica by its position in the file, and the file won on the leader and on every node.

**Fix:** `JournalNumbering` identifies a replica by its address. Three unknown addresses are a new group, unless they stand in
the place of a group that the file listed before. Any other unknown address is a conflict in `status`, and its process ends with
the reason. A group without pairs can still be corrected in the file. A file that shares no coordinator and no replica with the
stored catalog relocates the cluster, and keeps none of the original's members.

**Tests:** `MemberMergeTest`.

**Cost and limits:** Editing the file no longer moves a single replica. The file still moves members that store no log.
