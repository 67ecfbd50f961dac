# A new account stream started with an outdated state of the sink

- **Found by:** a model-run reading of the account stream's code; reproduced on real processes.
- **Symptom:** The sink had long been stopped, and the first stream of an API process sent a heartbeat without `new_pairs_delayed`, which followed half a second later.
- **Cause:** `StreamServices` returned the previous check's result while it started the next one. Only open streams cause checks, so that result could have any age.
- **Fix:** `StreamServices.checkSink` reuses a result for 250 ms, and otherwise passes that of a new check. A stream sends its heartbeat afterwards.
- **Cost:** A heartbeat can wait for one more query.
- **Test:** `ReaderFailuresIT.shouldAnnounceAStoppedSinkBeforeTheFirstHeartbeat`.
