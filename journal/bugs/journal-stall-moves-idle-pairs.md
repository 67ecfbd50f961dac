# One stall of a partition's journal links moves all of its pairs

- **Status:** Open.
- **Found by:** the project's notes (J34).
- **Symptom:** After a stall of 700 ms, all 40 idle pairs of a partition have been taken over, outside the move budget.
- **Cause:** A cut is confirmed for the whole partition once its probe has waited 350 ms.
- **Failed attempts:** Only a pair with an uncommitted entry left at that time, and the idle ones waited longer.
  - With 2 s the test passed. From 900 ms on, however, the gateways forward no order to that owner, so no entry would show the demand.
  - With 850 ms, `ManyPairsFailoverTest.shouldTakeEveryPairFromAPartitionThatAloneIsCutOffFromTheJournal` failed. It requires new owners for 200 idle pairs after 700 ms.
  - With 500 ms, the orders came 620 ms after the cut, because a probe starts only every 100 ms. That is already beyond the guaranteed 600 ms, so the change was undone.
- **Remains:** A stall and a cut are the same input until the stall ends. While the guarantees move all pairs of a cut-off owner within 600 ms, a stall of 700 ms must move them too.
- **Test:** `NeedlessTakeoverTest.shouldNotMoveEveryPairAfterOneStallOfTheJournalLinks` is expected to fail.
