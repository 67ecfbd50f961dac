# A feed behind a slow link served old tickers and candles

- **Found by:** independent model-run check, queries 2.
- **Symptom:** Tickers lacked trades of 19 s earlier, and were not marked `unavailable`.
- **Cause:** The arrival of any batch or heartbeat counted as proof that the stream was complete, however long it had waited.
- **Fix:** A feed pings each partition and peer. A frame that follows a response was sent after that ping (`FrameAge`). Statistics are current only by a heartbeat of that age or by the journal, never by a batch. A lagging feed stops its relay, and a feed leaves a relay whose link lags by 1 s.
- **Options:** Treating a late heartbeat as silence would start journal replays on a feed that is already overloaded. Outcome streams keep their rule: they are late, but complete and in order.
- **Cost:** Ten pings a second from each feed to each partition, and 25 to each peer. After its start, a feed has statistics only from the first heartbeat on, within 0.5 s.
- **Test:** `TickerFreshnessTest.shouldNotServeOldStatisticsBehindASlowLink` and its two relay cases.
