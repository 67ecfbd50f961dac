# `status --trading` succeeded while no pair could commit

- **Found by:** independent model-run check, zones 7 and zones 1.
- **Symptom:** with one hung disk and one stopped replica, every order was refused and the command exited with 0. An owner that had lost
  one of the two working replicas kept its idle pair.
- **Cause:** gateways used `CommitMonitor`, whose probe a replica answers after its writes are durable. Partitions told the coordinators the result of a read.
- **Fix:** a partition reaches a group only while `CommitMonitor.hasDurableQuorum` holds. The status, takeovers and the choice of a successor all use that report.
  A stall does not count against an owner while no partition reaches the group, so the end of a shared stall moves no pair.
- **Tests:** `HungDiskStatusTest.shouldNotReportTradingWithOneHungAndOneStoppedReplica`, `OwnerReplacementTest.shouldReplaceAnIdleOwnerWhoseQuorumHasAHungDisk`.
- **Limit:** the status follows the gateways' refusals by about 0.6 s. Before feature level 3, a partition [still reports its read](journal-stall-moves-pairs-to-old-release.md).
