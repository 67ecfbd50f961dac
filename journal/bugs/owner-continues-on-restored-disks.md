# An owner continued its epoch on restored disks

- **Found by:** reading the code, and then a scripted simulation.
- **Symptom:** A partition was suspended and cut off from a backup until after its restore. A key that had been revoked after the backup logged in
  before a leader had recorded the restore.
- **Cause:** The restored replicas had forgotten the promise that fenced the owner, and its log ended where theirs did. They accepted its
  empty append, so it confirmed its old access lists to the gateways.
- **Wrong guess:** The first test passed, because the notice of the fence still waited in the paused process's socket. The cut must outlast the
  pause, so that the owner closes that connection first.
- **Fix:** Each acknowledgement names the replica's disk generation, and at a higher one than that of its epoch's start an owner commits and confirms nothing more.
  It first replicates what it has committed, because after `declare-lost --accept-data-loss` it may hold the only copy.
  A source that takes its pair back after an unconfirmed handoff ignores such disks too. Only a leader's order starts an owner on them.
- **Rejected:** Raising every promise in the restore. It would not stop an epoch that started after the backup, whose owner still holds the missing entries.
- **Test:** `PausedThroughRestoreTest`.
