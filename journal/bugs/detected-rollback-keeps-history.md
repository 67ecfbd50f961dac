# A rollback that only a copy of the catalog revealed started no new history

- **Found by:** independent model-run check of the fixes for restores, finding 5.
- **Symptom:** Every directory but a gateway's returned to a snapshot. The leader suspended the logins, but a recalled grant applied again without a reconciliation, and FIX executed an old order again.
- **Cause:** The leader recorded a restore in the catalog, and no generation changed.
- **Fix:** It first stores an acceptance that covers no entry for every journal group, which gives each a new history ([design](../history-identity.md)).
- **Test:** `CatalogRecoveryTest.shouldAppendTheNewerCopyOfANodeToARestoredJournal`.
- **Cost:** The funded pairs of intact groups need a reconciliation too.
- **Follow-up:** [A group without a quorum until the end of the leader's term](late-group-keeps-history.md).
