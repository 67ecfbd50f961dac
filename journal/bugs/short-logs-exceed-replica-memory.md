# Many short logs took more direct memory than `max_unarchived_bytes`

- **Found by:** a model-run reading of `MemoryEntries`, in search of the cause of K20's two stopped replicas
- **Symptom:** While no archive file could be written, the entries of many session logs took 1.7 times the budget in the simulator.
  With the default chunk size the computed factor is 2.9, or about 560 MiB, which ends a replica with 512 MiB. That was not run.
- **Cause:** The budget counted entries, but memory is taken in chunks. A log with 257 entries holds 256 in small chunks, and two
  large chunks of 256.
- **Fix:** While a segment waits for its archive file, the unused and duplicate parts of chunks count toward the budget.
- **Test:** `IoErrorTest.shouldBoundTheChunksOfManyLogsWhileNoArchiveFileCanBeWritten`
- **Limit:** The pools of small and large chunks never shrink. Two stalls with opposite loads can therefore leave each at the budget.
