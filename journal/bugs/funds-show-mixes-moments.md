# The rows of `funds show` did not add up while the pair traded

- **Found by:** a reading of the documented limits (J26).
- **Symptom:** the total differed from the granted amount.
- **Cause:** the command sent one query for each account, and trades were sequenced between them.
- **Fix:** the list comes from one state, which the command replays to the end of the journal, as `export book` does. Repeating the queries until two lists agree would never end on a busy pair.
- **Tests:** `FundsIT.verifyTotalsWhileTrading`.
- **Cost:** without `--account`, the command needs the internal ports and the memory for the book.
