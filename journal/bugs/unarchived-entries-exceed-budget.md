# `max_unarchived_bytes` did not bound the memory of a replica

- **Found by:** independent model-run check, relay-2.
- **Symptom:** With a full archive volume and 512 MiB of direct memory, all replicas ended with `OutOfMemoryError`.
- **Cause:** A closed segment was charged at its compact length on disk, a quarter of what its entries take in memory.
- **Fix:** It is charged at its length in memory. A replica refuses to start if its budgets exceed its direct memory.
- **Test:** `IoErrorTest.shouldBoundEntriesInMemoryWhileNoArchiveFileCanBeWritten` and `StorageTest.shouldRefuseBudgetsThatExceedDirectMemory`.
- **Cost:** a stalled archive volume stops appends after a quarter of the former number of entries.
