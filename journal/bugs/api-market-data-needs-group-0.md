# The API's public data needed journal group 0

- **Found by:** independent model-run check of the fix for the identifier of a discarded pair, which had caused it. No release has it.
- **Symptom:** While group 0 was down, the book, ticker and trades of another group's pair got 503 after 5 s.
- **Cause:** Every request waited for a new list of pairs once the last one was 5 s old, and a feed lists pairs only after the session registry's confirmation.
- **Fix:** A request for public data waits at most 1 s for that list, and then uses the last one. An account's requests need the same confirmation for their key, and still wait.
- **Cost:** If a symbol was added again after a restore, and the first list after that takes over 1 s, the trades and candles of that second use the old identifier.
- **Test:** `PairDirectoryTest.shouldKeepAPairForPublicDataWhileNoFeedListsThePairs`.
