# A cut-off gateway answered a revoked key

- **Symptom:** A gateway that reached journal group 0, but no partition or coordinator, accepted a revoked key's FIX logon and could resend the session's stored reports.
- **Cause:** The logon checked the gateway's last revocation list, whatever its age. Binary and WebSocket logins were not affected: they need an outcome from the
  registry's owner, which sends its lists first. No protocol could trade, because each pair's log has the revocation.
- **Fix:** A FIX session sends nothing and reads no further message until an owner has confirmed the lists after the logon. The feeds use the same `AccessConfirmation`.
- **Not changed:** A session that was already open on a cluster's only gateway stays connected during the cut. It receives no new report. Ending every session
  without a confirmation would turn each journal outage into a disconnect.
- **Test:** `OrderEntryTest.shouldNotAnswerARevokedKeyOnARunningGatewayThatReachesOnlyTheJournal`.
