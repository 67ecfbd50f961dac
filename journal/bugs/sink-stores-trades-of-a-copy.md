# Before the finalization, the original's sink stored the trades of a copy

- **Status:** Fixed, except while a feed of the original runs release 0.4.0.
- **Found by:** independent model-run check of the upgrade from 0.4.0.
- **Symptom:** The original was at feature level 2 and stopped, and its sink kept running. A backup was restored with `--as-copy` at the same addresses. The sink logged that the coordinator belonged to another cluster, and stored the copy's trades.
- **Cause:** The key of the sink and the REST API [named the cluster](funds-command-of-copy-changes-original.md) only from level 3 on, because a feed of 0.4.0 refuses such a key. The coordinator's answer caused only a warning.
- **Fix:** A feed of 0.5.0 accepts that key at any level, so `ClusterFeedReader` uses it once every feed has accepted it. It returns to the other key only if a feed refuses while the cluster's own coordinator answers, as after a return to 0.4.0.
  Another cluster's coordinator also selects the named key.
- **The REST API** still served the copy's books and tickers on real processes after that change. Market data needs no key at any level, and `PairDirectory` kept its last list after a refusal as after a timeout. A refusal now discards the list.
- **Rejected:** Only stopping at the coordinator's answer. The reader asks every 10 s, and its subscriptions reconnect much sooner.
- **Test:** `ClusterFeedReaderTest` and `PairDirectoryTest.shouldProvideNoPairForPublicDataWhileTheFeedsRefuseTheKey`.
- **Cost:** Below level 3, one login to each feed every 10 s, which a feed of 0.4.0 refuses. If the feeds return to 0.4.0 while no coordinator leads, a sink of 0.5.0 exits and must be started again.
  Books and tickers now share the 503 of up to 11 s that follows `secret commit`, or a return of the feeds to 0.4.0.
- **Limit:** A feed of 0.4.0 has no way to name its cluster to a client. With one in the original, the reader follows a copy until its next check. A book or ticker can be the copy's while the list of pairs is under 5 s old, or no feed has answered the request for it.
