# An acting leader does not replace an owner that it has never heard

- **Status:** fixed.
- **Found by:** the simulation's liveness check, in one of 30,000 seeds: 54011370 at commit 27e646e5. It was not run on real processes.
- **Symptom:** A coordinator started 40 ms before the leader and an owner were paused, and was then cut off from two replicas of journal
  group 0. It was elected, could not read the catalog's log, and became the acting leader. It heard a ready partition, but ordered no
  takeover. That meets "Replace an owner" in the [table of requirements](../../docs/guarantees.md), so the liveness check is right.
- **Cause:** `ActingLeader` reconciles only pairs with a `lastOwner`, which the owner's first report sets. Without that report it cannot
  distinguish a failed owner from a cluster start. At a start, `NewestEntries` must compare the journal with the stored records before
  any takeover appends to it, and an acting leader reads no record. It is irrelevant that the seed's pair was added at run time.
- **Recovery:** A leader replaces the owner once ZooKeeper and journal group 0 are reachable.
- **Failed attempt:** Without the condition, the seed and both tests pass. But a cluster that starts on old journal disks without ZooKeeper
  then appends to logs that have lost committed entries. `OldDiskAppendTest.shouldAppendToNoLogIfTheClusterStartsWithoutZooKeeper` shows that.
- **Not tried:** An elected coordinator has the store's `newest-entries` record, and could send that entry with each takeover order. It
  lacks the log's `known-entries`, which detects a group that a restore left out. Without ZooKeeper it has neither.
- **Test:** `UnknownOwnerTest.shouldReplaceAnUnknownOwnerWithoutTheCatalogLog` and `shouldReplaceAnUnknownOwnerWithoutZooKeeper`
  failed before the fix. The class's other two tests pause the owner 2 s later, and pass.

## The fix

A partition gets a copy only after a leader has checked the pair's journal group, and loses it when the group is stopped. Any running copy
in the group therefore rules out a start, and its newest entry goes with each order. The acting leader now uses that condition, and all
four tests of `UnknownOwnerTest` pass. A copy in another group was rejected as evidence: this group may be the one that a leader had stopped.

## Without a running copy in the group

Each replica now reports whether a partition has appended to it since its process started. A disk is exchanged only under a stopped process, so
two such reports show that the current disks are past the check of a start. If that writer is still connected at the replica's first report, the
coordinator also knows that the cluster is not starting, and does not wait for the home partition. Otherwise it waits `placement_timeout_millis`, as a leader does.
A gateway's route was rejected as evidence, because it outlives an exchange of the disks. Replicas of release 0.4.0 send no report.

`UnknownOwnerTest.shouldReplaceAnUnknownOwnerOfAllPairsOfItsGroup` failed without this, and `OldDiskAppendTest` still passes.
