# Added pairs exhausted the partitions' heap

- **Found by:** independent model-run check, stress 4.
- **Symptom:** After a cluster had grown from 2 to 10,000 pairs, a takeover ended the surviving partition with `OutOfMemoryError`.
- **Cause:** The default heap followed the cluster file's pairs, and nothing charged a copy to the heap.
- **Fix:** The default heap may grow to its size for 10,000 pairs. It starts as before, and the partition raises `SoftMaxHeapSize` with the catalog, so a small cluster takes no more memory.
  With any heap, a partition holds one copy per 40 KiB. It then reports no available memory, drops standbys, and refuses migrations and takeovers.
- **Test:** `AddedPairsHeapTest`, `JvmOptionsTest.shouldLetAPartitionsDefaultHeapGrowForAddedPairs`.
- **Cost:** The budget is that of a busy copy, so a configured heap of 256 MiB holds 6,553 pairs even if they are idle. Unsent frames may take a quarter of the larger maximum.
