# Paging skipped trades after a migration to a slower clock

- **Found by:** independent model-run check, queries 7.
- **Symptom:** The pages ended with a sequence that covered 7 trades, and had 4.
- **Cause:** Pages are ordered by time, and a new trade could be older than the cursor.
- **Fix:** With `since` and `symbol`, the cursor also has the pair's highest key. The next page starts with the rows above that key and before the cursor.
- **Options:** An order by sequence has no index for an account's fills, so a large account that has stopped trading would time out. A time that never decreases in the sink would stay wrong for as long as a clock had once been ahead.
- **Cost:** One more subquery for each later page.
- **Still open:** Without `since`, the first page has the latest times, which are then not the last trades. `ReaderFailuresIT.shouldListTheLastTradeFirstIfItHasAnEarlierTime` is expected to fail.
- **Test:** `ReaderFailuresIT.shouldPageTradesThatHaveAnEarlierTimeThanTheCursor`.
