# One stall of a partition's journal links moved all of its pairs

- **Status:** Fixed for idle pairs and stalls below 850 ms.
- **Found by:** the project's notes (J34).
- **Symptom:** After a stall of 700 ms, all 40 idle pairs of a partition had been taken over, outside the move budget.
- **Cause:** A cut was confirmed after 350 ms for the whole partition, whether or not a pair had a command to commit.
- **Fix:** A pair leaves at that time only if it has an uncommitted entry, and otherwise at its first command. The others follow after 850 ms.
- **Failed attempt:** The idle pairs first waited 2 s. From 900 ms on, however, the gateways forward no order to that owner, so no entry would show the demand, and orders would be refused until the 2 s end.
- **Remains:** For a pair with a waiting command, a stall and a cut are the same input until the stall ends. Any longer wait delays the recovery from a real cut by as much.
- **Tests:** `NeedlessTakeoverTest`. Its `shouldNotMoveEveryBusyPairAfterOneStallOfTheJournalLinks` is expected to fail.
