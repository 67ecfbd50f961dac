# Old journal disks went undetected, also by `declare-lost`

- **Symptom:** with old copies of the replicas' directories and no other member that had seen more, the pairs traded without their acknowledged
  orders. With one old copy and one lagging replica, `declare-lost` of the third exited with 0.
- **Cause:** an old copy is an intact disk, and a replica kept nothing outside it. `declare-lost` did not consult the coordinators' evidence either.
- **Fix:** each replica writes its last commit to a file outside its directory (`CommitWitness`), and reports a loss if the group's merged logs lack it.
  Coordinators send each group's newest known entry to its replicas. A learner that lacks a known entry answers `declare-lost` only once it has adopted
  its remaining peer's logs, and withdraws the declaration if the entry is still missing (`DeclarationCheck`). A merely lagging replica is not refused.
- **Tests:** `OldJournalDisksIT`.
- **Rejected:** detecting a copy by its inode would also stop a cluster that was moved to new disks, and miss block-level snapshots. Requiring a
  coordinator for `declare-lost` would block the recovery of group 0, without which there is no leader.
- **Cost:** at most 20 unsynced writes of 36 bytes per second and replica, on a worker thread.
- **What no fix can cover:** if every machine's whole state returns to time T, each process has exactly the inputs that it has after a real stop at T,
  where the cluster must start. A synced witness for every commit would close the last 100 ms, but double the syncs of the order path.
