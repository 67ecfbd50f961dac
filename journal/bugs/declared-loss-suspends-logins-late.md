# Logins stayed open after a declared loss, and the next election suspended them

- **Found by:** independent model-run check, handoff 1.
- **Symptom:** The leader kept running through `declare-lost --accept-data-loss` in group 0. Logins worked at once, and were all refused after the next change of leader.
- **Cause:** The leader learned the group's generation only from the fence at the start of its term.
- **Fix:** It also reads it from each poll and acknowledgement, and its takeover orders permit no generation that it has not recorded ([design](../history-identity.md)).
- **Test:** `HistoryIdentityTest.shouldSuspendLoginsAtADeclaredLossAndNotAtTheNextElection`.
- **Cost:** `CommittedEntry` has 8 more bytes.
