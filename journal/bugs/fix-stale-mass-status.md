# A mass status reported a filled order as open, and advanced only on ticks

- **Found by:** independent model-run check, fix-1 and fix-11 A
- **Symptom:** A status report with `39=0` followed the fill. 10,000 orders took 12 s.
- **Cause:** A stream's iterator built the next report before a pause. The connection was not polled while a list waited for its
  output to drain.
- **Fix:** `ListResponses` builds each message when it is sent, and `FixSession.needsPolling` includes it.
- **Test:** `FlowControlTest.shouldReportTheCurrentStateOfAnOrderThatIsFilledDuringAMassStatus` and
  `shouldContinueAMassStatusWithoutWaitingForATick`
