# One journal group's outage stopped every account stream

- **Found by:** independent model-run check, queries 3.
- **Symptom:** Accounts on healthy pairs got no heartbeat for 27 s, and could not log in.
- **Cause:** Each login that needed the unavailable pair blocked one of 8 workers for 5 s.
- **Fix:** The wait for the feed's confirmation holds no worker.
- **Test:** `ReaderFailuresIT.shouldAcceptAStreamWhileOtherAccountsWaitForAnUnavailablePair`.
