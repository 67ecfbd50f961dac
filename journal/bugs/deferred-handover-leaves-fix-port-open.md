# A FIX session returned to the draining gateway after an outage

- **Found by:** independent model-run check of [the fix for moves during an outage](client-moves-during-outage.md).
- **Symptom:** A drain waited for the outage of a session's pair. Afterwards QuickFIX/J got its `Logout`, found the port open, and logged on to the same gateway.
- **Cause:** The handover counted as finished after its deadline, which reopened the port, but it still ended the deferred sessions.
- **Fix:** Once a deferred session can resume, the handover starts again, including the delay in which the port closes.
- **Test:** `SessionHandoverTest.shouldCloseTheFixPortBeforeEndingASessionThatWaitedForAnOutage`.
