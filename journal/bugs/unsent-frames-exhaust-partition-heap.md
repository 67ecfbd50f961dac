# Unsent frames filled a partition's heap

- **Found by:** independent model-run check, core5-6.
- **Symptom:** With 128 gateway threads behind slow links, a partition with default settings exited with `OutOfMemoryError`.
- **Cause:** Each consumer could have 2 MiB of unsent frames within a share of the direct memory, but `LinkStream` keeps them on the heap.
- **Fix:** The share is also limited to a quarter of the heap.
- **Test:** `MemoryShareTest.shouldLimitTheSendQueuesToAQuarterOfTheHeap`.
