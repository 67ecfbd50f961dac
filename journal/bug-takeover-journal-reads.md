# A takeover of many pairs exhausts direct memory

- **Found by:** independent model-run check, partition-4.
- **Symptom:** The successor of 400 empty books exited with 512 MiB of direct memory.
- **Cause:** The entry budget paused a reader only after two full reads had arrived, for every pair at once.
- **Fix:** A read's size is a quarter of the entry budget divided by the partition's copies.
- **Test:** `ManyPairsMemoryTest.shouldKeepTheJournalReadsOfATakeoverWithinTheEntryBudget`.
- **Cost:** Replay needs more round trips once a partition has over one copy per 34 MiB of direct memory.
