# A journal group that starts late kept its history after a rollback

- **Found by:** independent model-run check of the fix for old disks that only a catalog copy reveals.
- **Symptom:** Every disk returned to a snapshot, and the leader changed before group 1 ran. That group's funded pair needed no reconciliation, and a recalled grant applied again.
- **Cause:** `LossAcceptances.startNewHistories` kept the groups that await a new history only in the leader's memory.
- **Fix:** The record of the acceptances lists those groups, so they commit with group 0's acceptance, and each later leader continues with them. Their pairs get no owner until their own acceptance has committed.
- **Test:** `HistoryIdentityTest.shouldStopAFundedPairOfALateGroupAfterAChangeOfLeader`.
- **Cost:** Such a group needs two replicas that reach the leader before its first takeover.
- **Limit:** A leader of release 0.4.0 ignores the list.
