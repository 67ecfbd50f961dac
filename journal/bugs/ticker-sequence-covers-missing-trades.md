# A ticker's sequence covered trades that it lacked

- **Found by:** independent model-run check, queries 4.
- **Symptom:** Three quarters of the responses of `/v1/tickers?symbol=` had a volume without some trades up to their sequence.
- **Cause:** The book and the statistics advance on different threads, and the message had only the book's sequence.
- **Fix:** A ticker has `statistics_sequence`, and the API states the lower of the two. For a feed of 0.4.0 it uses the last trade's sequence instead.
- **Cost:** One more field in a public message. Until the feeds are upgraded, the stated sequence can stay behind.
- **Test:** `TickerFreshnessTest.shouldIncludeEveryTradeUpToTheStatisticsSequence` and `MarketEndpointsTest.shouldStateASequenceThatEveryPartOfATickerHasReached`.
