# A cursor of the REST API of 0.4.0 skipped trades after the upgrade

- **Found by:** independent model-run check of [the order by sequence](paging-skips-trades.md), which caused it.
- **Symptom:** A pair's clock had gone back, and the API was upgraded between two pages of `trades`. The pages lacked 7 of 21 trades.
- **Cause:** A position in the order of time was read as one in the order of sequence.
- **Fix:** A cursor of the order by sequence has a suffix, and any other continues in the order of time.
- **Test:** The second half of `ReaderFailuresIT.shouldListTheLastTradeFirstIfItHasAnEarlierTime`.
