# One stall of a partition's journal links moved all of its pairs

- **Status:** Fixed for idle pairs and stalls below 500 ms.
- **Found by:** the project's notes (J34).
- **Symptom:** After a stall of 700 ms, all 40 idle pairs of a partition had been taken over, outside the move budget.
- **Cause:** A cut was confirmed after 350 ms for the whole partition, whether or not a pair had a command to commit.
- **Fix:** A pair leaves at that time only if it has an uncommitted entry, and otherwise at its first command. The others follow after 500 ms.
- **Failed attempts:** With 2 s for the idle pairs, the 700 ms stall moved none. From 900 ms on, however, the gateways forward no order to that owner, so no entry
  would show the demand. With 850 ms, `ManyPairsFailoverTest.shouldTakeEveryPairFromAPartitionThatAloneIsCutOffFromTheJournal` failed, which requires new owners for 200 idle pairs after 700 ms.
- **Remains:** A stall and a cut are the same input until the stall ends. The guarantees move all pairs of a cut-off owner within 600 ms, so a stall of 700 ms must move them too.
- **Tests:** `NeedlessTakeoverTest`. Its `shouldNotMoveEveryPairAfterOneStallOfTheJournalLinks` is expected to fail.
