# The API served no market data if a feed's host name had an underscore

- **Found by:** independent model-run check, queries 11.
- **Symptom:** With the host `node_1`, `/v1/book` always gave 503.
- **Cause:** The JDK's client refuses such a name.
- **Fix:** Each subscription resolves it with `HttpUris.createUri`, as the admin commands do.
- **Test:** `MarketStatesTest.shouldReachAFeedWhoseNameHasAnUnderscore`.
