# Concurrent regenerations ended a partition

- **Found by:** independent model-run check, core4-3.
- **Symptom:** A partition with 128 MiB of direct memory exited with `OutOfMemoryError` in `EntryBuffer`. Regenerating 60 small pairs for
  one gateway repeats it.
- **Cause:** Only a replay's book had a budget, and not its entry and outcome buffers. The reported run had four pairs, whose buffers took
  at most 3.7 MiB in a rerun, so that exit probably needed [the reserve's fault](page-reserve-exceeds-budget.md) too.
- **Fix:** The replays of a thread share 1/32 of the direct memory (`ReplayBuffers`), on partitions and feeds.
- **Test:** `ReplayBuffersTest`.
- **Cost:** Reads and batches are smaller with little memory or many replays.
- **Regression:** With equal shares alone, 399 idle books limited a surging one to 150 entries per read (independent model-run check,
  control6-1). Up to four replays with a backlog now get a sixteenth of the buffers each.
