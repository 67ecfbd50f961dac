# A long migration history exhausted ZooKeeper's heap

- **Found by:** independent model-run check, review-7.
- **Symptom:** with `migration_history_count: 5000`, ZooKeeper ended with `OutOfMemoryError` after about 5,500 migrations.
- **Cause:** each change rewrote the whole history as one znode, and a member keeps its last 500 transactions in the heap.
- **Fix:** `MigrationHistoryStore` keeps pages of 100 migrations and rewrites only those that change. The first page has the old key,
  so it reads and splits the record of an earlier release. A leader that fails during that split can lose old history records.
- **Test:** `MigrationHistoryStoreTest`.
- **Elsewhere:** `Placements` is still one compressed record, which grows with the number of pairs.
- **Script:** its copy allows 400 s instead of 190 s for the same 9,000 migrations, whose rate falls as the history fills.
