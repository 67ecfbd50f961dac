# A second heartbeat made a drop copy start late

- **Found by:** independent model-run check, protocols5-4.
- **Symptom:** With a round trip of 210 ms, a drop copy from 0 lacked its first reports.
- **Cause:** The feed subtracts `ageMillis` from its last heartbeat, but the client measured the age at the answer to its first,
  and had sent a second meanwhile.
- **Fix:** The client sends no further heartbeat until it has subscribed. The feed cannot use the first one instead, because a
  connection may subscribe hours after it.
- **Test:** `OutcomeSubscriberTest.shouldSendOneHeartbeatBeforeADropCopyRequestOnASlowNetwork`.
