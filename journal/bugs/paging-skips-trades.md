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

**The later fix needs no index.** Any page of rows by time gives a lower bound for the keys of the right page. The candles have each minute's lowest and highest key, so they turn that range of keys into a range of time,
which the existing indexes can read (`PairRows`). Every newest-first list of one pair now follows the key. The schema is unchanged, so it also works on the rows of earlier releases.
`shouldListTheLastFillFirstIfItHasAnEarlierTime` and `shouldListTheLastOpenOrderFirstIfItHasAnEarlierTime` failed before this. A list of several pairs stays ordered by time.

A page can read up to two minutes of the account's other fills, and the pair's hourly candles. These are medians of 9 requests for 100 items, with 1.5 million generated trades at 500 a second, on a machine with a load average above 100:

| First page | 0.5.0 | Now |
|---|---|---|
| A large account that has stopped trading | 27 ms | 43 ms |
| A large account that trades | 18 ms | 17 ms |
| An account with one trade in 5,000 | 21 ms | 28 ms |
| `trades` with `until` | 8 ms | 18 ms |
