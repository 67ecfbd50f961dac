# A client that hung during a list response was never disconnected

- **Found by:** independent model-run check, fix-3
- **Symptom:** With `8013=Y`, 60,000 orders still rested after 84 s.
- **Cause:** Held input stopped the timers unless 4 MiB were unsent, and a list stops at 16 KiB.
- **Fix:** `HeartbeatTimer` counts a tick of held input as silence if unsent output did not shrink. The connection reads up to 16
  KiB behind a held message, so the heartbeats of a slow reader count.
- **Test:** `FlowControlTest.shouldDisconnectAClientThatNeitherReadsNorWritesDuringAMassStatus`
