# With nearly a million revoked keys, the coordinator could not start

- **Found by:** independent model-run check, stress 7.
- **Symptom:** After a rotation of the secret and a `key revoke-after` of 988,000 keys, the coordinator's next start ended with `OutOfMemoryError`.
- **Cause:** The catalog listed each revocation as a boxed integer, and each encoding held its JSON about four times. The default heap of 256 MiB did not fit the catalog's limits: 10,000 pairs alone took 160 MiB.
- **Fix:** A `key revoke-after` of 1,000 keys or more is one range, which release 0.4.0 already enforces. Identifiers are primitive arrays, and `.catalog` is encoded and parsed as bytes.
  The default heaps are 768 MiB for a coordinator and 256 MiB for ZooKeeper, whose start reads the other members' copies.
- **Test:** `CatalogMemoryTest.shouldNotGrowTheCatalogForEachKeyOfARevokedRange`. No committed test has the full size, which takes minutes.
- **Measured:** A cluster with default heaps, 10,000 pairs, 988,000 keys with digests, 1,000,000 listed revocations and 1,000,000 disabled accounts imported that catalog, took commands and restarted.
  The last two lists came from an edited copy. The file had 53 MB, and the coordinator used up to 526 of 742 MiB after a young collection. The same steps held with two pairs, where a partition starts with its smallest heap.

## What input can grow

| Structure | Bound |
|---|---|
| Pairs, members, keys and their digests, disabled accounts, removed members, skipped versions | The catalog's limits, as before |
| Listed revocations | One for each registered key, and 1,000,000 for unregistered ones. The former limit also refused registered keys. |
| Revoked ranges of registered keys | 1,000, because each revokes 1,000 further keys |
| Uncommitted versions and documents | [Two catalogs and 4 MiB](repeated-commands-end-coordinator.md) |
| Enables and replaced settings in `CommandHistory` | They had no bound. The older half is now evicted (`CatalogBudgetsTest.shouldEvictTheOldestEnables`). |
| Confirmations that wait | They now end with their request. |
| Waiting requests, catalog frames, migration history | 1,024, 32 MiB and `migration_history_count`, as before |
| Lost ranges, duplicate ranges and diverged copies | No budget. They grow only with restores. |
| Revoked ranges of unregistered keys | No budget. A `key revoke-after` inside an unregistered range adds one. |
