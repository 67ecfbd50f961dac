# The FIX restatement omitted an order whose pair returned after the reset

- **Found by:** an independent model-run check of restores, find 4.
- **How it showed:** A pair was added to group 1 after the backup, and a session placed a bid there. Group 0 was restored, the session reset, and then group 1 started.
  The session never learned of the bid or its fill, and its next order there got `DUPLICATE_CLIENT_ORDER_ID`.
- **Cause:** The restatement replayed only the pairs that the catalog had at that logon, and was never due again.
- **Fix:** The session's log [stores how many old pairs](../fix-histories.md) the restatement covered. When the catalog has more, `ImportedPairs` makes it due again.
  A connected session accepts no further request, waits for its outstanding answers, and repeats its login on the same connection. No reset is needed.
- **Test:** `ImportedPairTest`.
- **Cost:** The end of a login triggers cancel-on-disconnect, so such a session gets a retryable `Logout`. The count uses 14 spare bits of each transaction's flags.
- **Second fix:** Until the pair returned, the first list still ended with "no other order of this session is open". The leader already knew which groups had not reported since the restore. The catalog now has that as
  `groups_unreported`, and the gateway refuses the reset of a rolled-back session while it is set. It needs feature level 3, because a leader of 0.4.0 would never clear it.
  The test is `ImportedPairTest.shouldNotEndARestatementBeforeEveryKnownGroupHasReported`. Refusing `access confirm` instead would have kept every other protocol closed too.
- **Its cost:** After a restore, those FIX sessions cannot trade until every journal group has run, also one without a pair. A group with a known pair already had that effect.
- **Limits:** If the group itself is newer than the backup and the cluster file, no running member knows of it, and the first list is still incomplete. `shouldNotEndARestatementBeforeAnAddedGroupHasReported` is expected to fail.
  No fix exists for that case. A cluster to which the group was never added gives every running member the same backup, cluster file, logs and messages. There the list is complete and must end, so a rule that
  withholds it would keep every restored FIX session closed forever. Only the operator knows the difference, and states it by listing the group or by starting it before `access confirm`.
  If a gateway of 0.4.0 wrote the log last, the count is unknown, and the next logon assumes that the catalog's pairs were covered.
