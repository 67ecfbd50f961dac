# A book that was once full stayed on a partition without room

- **Found by:** independent model-run check, core3-2.
- **Symptom:** after a takeover onto a shared partition, the pair refused every order, and the policy did not move it to its empty home.
- **Cause:** the target had to have room for twice the book's size. A book returns no memory, so one that had reached half of the budget had no target.
- **Fix:** a target also qualifies if it has a fifth of the book's size more room than the source. The reverse move [still qualified](full-book-migrates-repeatedly.md) at first.
- **Test:** `MemoryPlacementTest.shouldMoveAPairThatWasOnceFullToAPartitionWithClearlyMoreRoom`.
