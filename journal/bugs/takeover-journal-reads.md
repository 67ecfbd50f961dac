# A takeover of many pairs exhausts direct memory

- **Found by:** independent model-run check, partition-4.
- **Symptom:** The successor of 400 empty books exited with 512 MiB of direct memory.
- **Cause:** The entry budget paused a reader only after two full reads had arrived, for every pair at once. The
  reserves of the entry and outcome pools added half of the used memory without a limit, and each idle copy kept a chunk of each.
- **Fix:** A read's size is a quarter of the entry budget divided by the partition's copies. With only that, the
  report's script still ended the spare while it held standbys. The reserves now stop at their shares, and an empty queue
  returns its chunk.
- **Test:** `ManyPairsMemoryTest.shouldKeepTheJournalReadsOfATakeoverWithinTheEntryBudget`, `QueueReserveTest`.
- **Cost:** Replay needs more round trips once a partition has over one copy per 34 MiB of direct memory.
