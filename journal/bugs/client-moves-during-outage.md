# A session left a working gateway during an outage, and could not log in again

- **Found by:** independent model-run check, sessions 3.
- **Symptom:** While the registry or a used pair had no quorum, the Java client returned to its first gateway. Its resume then waited, so it could neither trade nor cancel.
- **Cause:** `ReadinessCheck` and `Standby` asked only whether each pair has an owner. A drain made the same mistake: the Java client relied on a standby that was checked once, and
  `SessionHandover` ended WebSocket and FIX sessions without any check.
- **Fix:** `ReadinessCheck` also requires recent commit evidence for the registry and [the session's pairs](unused-pair-keeps-session-on-gateway.md). A departure asks the same of a new standby, and the handover waits until the session's own pairs can commit.
- **Test:** `SessionOutageTest.shouldNotReturnToTheFirstGatewayDuringAnOutageOfTheRegistry` and `shouldStayOnADrainingGatewayUntilTheResumeCanSucceed`; `SessionHandoverTest`.
  `OverviewTest` relied on a reconnect during an outage, and now requests it.
- **Cost and limits:** A drain waits for the outage. Evidence lasts for 900 ms, so a move in the first
  second of an outage can still wait.
