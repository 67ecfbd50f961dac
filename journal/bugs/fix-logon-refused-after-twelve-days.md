# A FIX `Logon` 12.4 days after the previous one was refused for up to 4 minutes

- **Found by:** an independent model-run check, protocols 5.
- **How it showed:** Every `Logon` was closed as delayed, although the session's last one was 12 days older.
- **Cause:** The writer's name holds the `SendingTime` modulo 2^30 ms, so a `Logon` just before a multiple of that period looked earlier than the last one.
- **Fix:** A writer's term is at least its `SendingTime` in units of 4 s, which tells the periods apart. The conflict already reports the term, so no message changes.
- **Limit:** A gateway of 0.4.0 only counts terms, which would make its logon look old. The comparison therefore needs feature level 3, and a previous logon on release 0.5.0 or later.
- **Test:** `LateLogonTest.shouldAcceptALogonJustUnderOnePeriodAfterThePreviousOne`.
