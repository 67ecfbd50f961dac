# The sink and the API omitted a pair on added feeds

- **Found by:** independent model-run check, queries 1.
- **Symptom:** A pair that only added feeds stored was missing from the database and the account streams, without a message.
- **Cause:** Both programs read the feeds once, at their start.
- **Fix:** `FeedAccessMonitor` reads them from the leader every 10 s. The sink then restarts its workers, and the API replaces its connections. A subscriber that no feed serves for 10 s says so, which covers `--feed`.
- **Options:** Addresses in the pair list would need a new message, and would not help once every original feed is gone.
- **Cost:** One read of the catalog every 10 s for each process. An account stream ends with `unavailable` when a feed is removed.
- **Test:** `ReaderFailuresIT.shouldCopyAndServeAPairThatOnlyAnAddedFeedStores`.
