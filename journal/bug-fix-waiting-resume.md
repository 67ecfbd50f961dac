# A waiting resume was logged out after 10 s

- **Found by:** independent model-run check, fix-10 B
- **Symptom:** With a feed paused for 15 s, the session got `LOGIN_TIMEOUT`.
- **Cause:** The session core's login timeout applied to the replay.
- **Fix:** It applies to a FIX session only until its fences are committed.
- **Test:** `FailoverTest.shouldWaitOneMinuteForAFeed`
- **Cost and limits:** A resume without any report for 60 s still ends, retryably. Without a bound, a session on a gateway that
  reaches no feed could never cancel an order, because a FIX engine has no timeout of its own.
