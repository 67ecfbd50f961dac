# One unavailable pair made `/v1/tickers` block the API

- **Found by:** independent model-run check of the clients and connectors, first check after 0.4.0.
- **Symptom:** With 160 requests per second for all tickers, a healthy pair's trades took 20 s.
- **Cause:** Every request waited 2.5 s for a pair that the feed had already reported as unavailable.
- **Fix:** A request waits only during a subscription's first 2.5 s.
- **Cost:** A pair that was just added is listed as unavailable for up to a second.
- **Test:** `MarketStatesTest.shouldNotWaitForAnUnavailablePairInEveryRequest`.
