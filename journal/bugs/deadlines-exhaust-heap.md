# Running deadlines exhausted the heap

- **Found by:** independent model-run check, stress 1 and sessions 2.
- **Symptom:** With 1.9 million running deadlines, the owner and its standby ended with `OutOfMemoryError`, also at their next start.
- **Cause:** Their order was a `TreeSet`, which no budget covered.
- **Fix:** The order is a binary heap in spare bytes of the charged records, under every rules version.
- **Test:** `DeadlineMemoryTest`, and `DeadlineExpiryTest.shouldExpireRenewedDeadlinesInOrderAfterSnapshots`.
