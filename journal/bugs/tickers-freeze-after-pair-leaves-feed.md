# Tickers froze after a pair had left a feed

- **Found by:** independent model-run check, queries 5.
- **Symptom:** After `feed_copy_count` was lowered, `/v1/tickers` kept the old volume of a pair, and did not list it as unavailable.
- **Cause:** `AllTickersTopic` published only the pairs that the feed served, and a subscriber keeps the last state of a pair.
- **Fix:** The topic keeps such a pair as unavailable. Its list therefore never shrinks, and no page keeps old content.
- **Test:** `TickerFreshnessTest.shouldWithdrawAPairThatLeavesTheFeed`.
