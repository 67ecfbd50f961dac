# `status` was ready while a feed could not replay a pair

- **Found by:** independent model-run check, core3-1.
- **Symptom:** Resumes and market data failed without any reported problem.
- **Cause:** The failure was only logged.
- **Fix:** The feed is degraded for 60 s after each such failure, of either thread. Replays run only on demand, so there is no later event
  that could end the report.
- **Test:** `MarketDataMemoryTest`.
