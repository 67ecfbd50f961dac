# A witness of a pair that the catalog lacked skipped its group's reconciliation

- **Found by:** independent model-run check of the journal's changes.
- **Symptom:** Two groups returned to a snapshot, and the witnesses of group 1 named a pair that was added after it. After `accept-loss`, another pair of group 1 applied a grant
  again, without `funds reconcile`.
- **Cause:** The coordinator attributed a log that its catalog lacked to group 0 alone. Only that group got a new history, but its acceptance released the replicas of group 1.
- **Fix:** `LossEvidence` names the log's group: a replica's own, or the one in another node's catalog. While the leader's catalog lacks the pair, the evidence lasts until the acceptances
  of both groups cover it. Release 0.4.0 ignores the appended field, so the fix needs no finalization, only an upgraded leader and reporter.
- **Test:** `HistoryIdentityTest.shouldStopAFundedPairIfItsGroupsEvidenceNamesAPairThatTheCatalogLacks`. Its case with ZooKeeper's record as the evidence passed before the fix too.
- **Rejected:** Accepting such a loss in every group needs no field, but would also cover losses that no node has reported yet.
