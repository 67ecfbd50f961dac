# The sink kept the trades of a pair that a restore had discarded

- **Found by:** independent model-run check, queries 6.
- **Symptom:** The sink ran without a message beside 3 trades that the venue no longer had. The API's error for them was `no feed has responded`.
- **Cause:** The sink checked only the pairs that the venue listed.
- **Fix:** Each worker reads `beacon.pairs` every 2 s, and has a feed confirm the position of a stored pair that is not listed. A final `UNKNOWN_PAIR` for a position counts as a discarded history, in the API too.
- **Options:** Failing for any stored pair that the list lacks would be wrong if another sink had stored a pair that was added after the list.
- **Test:** `DiscardedRowsIT.shouldStopTheSinkIfTheDatabaseHasADiscardedPair` and `ReaderFailuresIT.shouldRefuseAStoredPairThatARestoreHasDiscarded`.
