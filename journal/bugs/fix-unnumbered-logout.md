# A Logout with MsgSeqNum 0 made QuickFIX skip a fill

- **Found by:** independent model-run check, protocols1-2
- **Symptom:** After a refusal by a cut-off gateway, QuickFIX 1.15.1 never requested one stored report.
- **Cause:** That engine increments its expected number at every Logout.
- **Fix:** A gateway that cannot store a Logout closes without one. Four tests that expected the message now expect the close, and the reason in the
  gateway's log: two in `FailoverTest`, one in `OrderEntryTest` and one in `SessionMemoryTest`. That showed that a gateway
  which had not reached a partition logged no reason; it now does. A framing error gets a stored Logout.
- **Test:** `FailoverTest.shouldRefuseLogonOnAGatewayThatReachesNoJournalQuorum`
- **Cost and limits:** The client no longer sees those reasons. A Logon with an invalid key or field keeps its unnumbered Logout,
  since its sender must learn the cause; docs/fix.md has the step for that engine.
