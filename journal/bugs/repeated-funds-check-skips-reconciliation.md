# Turning a lost funds check on again skipped the reconciliation

- **Found by:** independent model-run check, suspicions 2.
- **Symptom:** The backup was older than `pair set --funds-check`, and the operator repeated that command as documented. The pair was reconciled, and a lost grant applied again.
- **Cause:** The repeated command had a time after the restore, which the pair took for the first use of the check. `pair add --funds-check` had the same mistake.
- **Fix:** A check that is turned on after any restore or accepted loss of the group starts unreconciled ([design](../history-identity.md)).
- **Test:** `HistoryIdentityTest.shouldStopAPairWhoseLostCheckIsEnabledAgain`.
- **Cost:** A pair that really is new needs one `funds reconcile` too.
