# The outage of an unused pair kept a session on a bad or draining gateway

- **Found by:** independent model-run check of [the fix for moves during an outage](client-moves-during-outage.md).
- **Symptom:** While a pair that they had never used had no quorum, the clients stayed on a stalled or draining gateway, and a new Java client got no standby connection.
- **Cause:** `ReadinessCheck`, `readiness_check` and the first `Standby` required every pair of the venue to commit. A resume needs only the session's pairs, and a failover has no login to lose.
- **Fix:** All three can name pairs, and the clients name those of their resume. A failover's `Standby` names none, and again needs only routes. Release 0.4.0 ignores the appended fields.
- **Failed attempt:** A `ReadinessCheck` that ignored the other pairs altogether let sessions return to a restarted gateway that did not reach them yet (`GatewayReturnTest`). It still needs every route.
- **Test:** The three tests of `SessionOutageTest` that end in `DuringTheOutageOfAnUnusedPair`, `ReadinessCheckTest.shouldCheckOnlyThePairsOfCursors` and `timeouts.test.js`.
- **Limit:** The sessions of one client thread share a probe, which names the pairs of all that ask for it. This concerns only a return and a move away from a slow gateway.
