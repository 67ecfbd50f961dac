# The API served discarded trades from a replaced database

- **Found by:** independent model-run check, libraries 1.
- **Symptom:** After the database was replaced by a copy from before the venue's restore, `/v1/trades` had 10 trades, of which the venue had 5.
- **Cause:** An open watch counted for every later position. It shows only that the venue's history is unchanged.
- **Fix:** A feed confirms each new position, on the watch's connection.
- **Options:** An identity in `beacon.pairs` would not tell two copies of one database apart. A connection for each position would cost 20 handshakes a second for each pair.
- **Cost:** One round trip to a feed for each request that sees a new position.
- **Test:** `DiscardedRowsIT.shouldRefuseADatabaseThatIsReplacedWhileTheApiRuns`.
