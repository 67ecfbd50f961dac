# On a restored cluster, the second FIX logon repeated an old fill

- **Found by:** an independent model-run check, protocols 9.
- **How it showed:** A key traded over WebSocket and then logged on over FIX twice. The second logon reported its last fill as new.
- **Cause:** `CORE_LOGIN` stored cursors without their timestamps. After a restore such a cursor is ambiguous, and the rebuild took the outcome at the cursor for a new one.
- **Fix:** The record ends with the timestamps, which release 0.4.0 skips.
- **Test:** `RolledBackLogTest.shouldNotRepeatAnOutcomeFromBeforeTheFirstLogonOnARestoredCluster`.
