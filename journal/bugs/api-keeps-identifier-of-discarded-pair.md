# The API kept the identifier of a discarded pair

- **Found by:** independent model-run check, queries 8.
- **Symptom:** After a restore and a second `pair add` of a symbol, `/v1/orders` had no order of it, and the account stream ended with `unknown_pair`.
- **Cause:** `PairDirectory.getPair` never refreshed a symbol that it knew.
- **Fix:** It uses a list only within 5 s of its request. A restore with its restart, `access confirm` and `pair add` takes longer.
- **Options:** The 500 ms of `/v1/markets` would delay nearly every request while the first feed is silent.
- **Cost:** Every 5 s, requests wait for a pair list.
- **Test:** `PairDirectoryTest` and `DiscardedRowsIT.shouldServeAPairThatWasAddedAgain`.
