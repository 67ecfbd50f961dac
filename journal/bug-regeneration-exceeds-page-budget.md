# A full partition cannot regenerate outcomes

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K27.
- **Symptom:** A gateway has missed outcomes while all feeds of the pair are down, and a second copy of the book does not fit in the
  owner's memory. Its sessions get no result on that pair until a feed returns.
- **Cause:** `OutcomeRegeneration` replays into a second book. `PageAccounting` ends it when twice the book plus the other owned pairs
  exceed the page budget.
- **Test:** `MemoryLimitTest.shouldRegenerateOutcomesWithoutAFeedOnAFullPartition`, expected to fail. A command waits for all 8 s while
  the regeneration restarts again and again, against 3 ms with more memory.
