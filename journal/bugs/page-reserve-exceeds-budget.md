# The page reserve grew beyond its share

- **Found by:** independent model-run check, core3-3.
- **Symptom:** A restarted partition with 128 MiB of direct memory exited with `OutOfMemoryError`.
- **Cause:** The worker allocated until its target was free, so it replaced the pages that a loading book took meanwhile, without a budget
  check.
- **Fix:** Each allocation of that loop is limited by the pool's total size.
- **Test:** `MemoryReserveTest`.
