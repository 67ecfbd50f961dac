# A journal group that starts late keeps its history after a rollback (open)

- **Found by:** independent model-run check of the fix for old disks that only a catalog copy reveals.
- **Symptom:** Every disk returned to a snapshot, and the leader changed before group 1 ran. That group's funded pair needed no reconciliation, and a recalled grant applied again.
- **Cause:** `LossAcceptances.startNewHistories` keeps the groups that await a new history only in the leader's memory.
- **Fix:** None has been tried. The pending groups must be stored with group 0's acceptance, and must block their takeovers.
- **Test:** `HistoryIdentityTest.shouldStopAFundedPairOfALateGroupAfterAChangeOfLeader` is expected to fail.
