# The console's messages misled or were unformatted

- **Found by:** independent model-run check of the console, two smaller faults.
- **Symptom:** A mistyped token was "missing or belongs to another cluster". The page had "pairId=2, sourcePartitionId=1", "2000 of 2,000 pairs" and "1 entries".
- **Cause:** The server's message omitted the likeliest cause, and only the list of problems converted a node's message.
- **Fix:** The page and the admin API say that the token may be mistyped. Notices, explanations and reasons pass through one `formatMessage`, and counts through `formatCount`.
- **Test:** `ConsoleAccuracyIT.shouldSayThatARefusedTokenMayBeMistyped`, `shouldNameThePairAndThePartitionOfARefusedMigration` and `shouldFormatALagOfOneEntry`.
