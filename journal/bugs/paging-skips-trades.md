# Paging skipped trades after a migration to a slower clock

- **Found by:** independent model-run check, queries 7.
- **Symptom:** The pages ended with a sequence that covered 7 trades, and had 4.
- **Cause:** Pages are ordered by time, and a new trade could be older than the cursor.
- **Fix:** With `since` and `symbol`, the cursor also has the pair's highest key. The next page starts with the rows above that key and before the cursor.
- **Options:** An order by sequence has no index for an account's fills, so a large account that has stopped trading would time out. A time that never decreases in the sink would stay wrong for as long as a clock had once been ahead.
- **Cost:** One more subquery for each later page.
- **The newest page:** Without `since`, the first page had the latest times, which were then not the last trades. `trades` without a time range now follows the primary key, at no cost.
- **Test:** `ReaderFailuresIT.shouldPageTradesThatHaveAnEarlierTimeThanTheCursor` and `shouldListTheLastTradeFirstIfItHasAnEarlierTime`.
- **Still open:** An account's fills and orders, and trades with `until`, are ordered by time. `shouldListTheLastFillFirstIfItHasAnEarlierTime` is expected to fail.

An order by sequence for an account's fills on one pair was tried in SQL, on the sink's schema with 2.9 million generated trades of 4 pairs. The machine had other load.

| Attempt | Result |
|---|---|
| No new index | A page of a large account that had stopped trading took 397 ms instead of 0.9 ms. The scan grows with the pair's later trades, up to the request's timeout. |
| Indexes on (account, pair, sequence) for makers and takers | The page took under 1 ms. Inserting 300,000 trades took 5.4 to 5.9 s instead of 3.0 to 3.1 s. Building the indexes took 3.4 s, so at that rate the migration exceeds the sink's socket timeout of 120 s from about 100 million trades on, and the sink does not start. |

Neither helps a list of several pairs, whose only common order is the time. Neither was kept.
