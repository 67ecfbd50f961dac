# The gateway's own delays ended sessions

- **Found by:** independent model-run check, fix-10 A and C
- **Symptom:** Input that was held for 120 s was rejected for its SendingTime. A resend to a steady reader ended after 10 s.
- **Cause:** QuickFIX/J compared with the time of processing. The logon timeout also ran while a resend waited for the client.
- **Fix:** `SendingTimeCheck` deducts the held time. A resend is subject to the logon timeout only while it waits for the journal;
  otherwise the heartbeat rule applies, and input is read meanwhile.
- **Test:** `FlowControlTest.shouldDeductTheTimeThatInputWasHeldFromItsAge` and
  `shouldContinueAResendWhileTheClientSendsHeartbeats`
