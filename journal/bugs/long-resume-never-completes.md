# A long resume never completed while fills continued

- **Found by:** independent model-run check, clients-8.
- **Symptom:** With 300,000 missed fills in separate blocks, each login ended with `LOGIN_TIMEOUT` and no report.
- **Cause:** The feed walks the chain backward before it sends anything, and the gateway saw no progress. Each new fill made the
  next login start the walk again.
- **Fix:** While its walk advances, the feed sends an empty batch every 100 ms, which restarts the gateway's timeouts. The Java
  client leaves the timeout of a login to the gateway. One login then suffices, so the key of the feed's cache is unchanged.
- **Test:** `RecoveryReadTest.shouldReportTheProgressOfASlowWalk` and `LongResumeTest`.
- **Cost:** A released Java client still abandons a login after its own `progressTimeoutMillis`.
- **FIX:** The same progress restarts the 60 s timeout of a resume. No test covers that call.
