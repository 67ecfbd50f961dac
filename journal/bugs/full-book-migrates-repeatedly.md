# A full book migrated back and forth

- **Found by:** a model's run of `memory-limit`, seed 307076393, on 54e1128.
- **Symptom:** the policy ordered 11 migrations of the full pair in 20 s, between partitions with the same budget. It refused orders on each.
- **Cause:** a partition's reported memory excludes a quarter of its largest book, the reserve for a snapshot. That reserve does not lower the
  book's limit, but `PlannedPartition` counted it on the source and not on the target. Every equal partition thus seemed to have a quarter of
  the book's size more room, and [an earlier fix](full-book-stays-on-shared-partition.md) moves the book for a fifth. Its test passed
  because `ScriptedPartition` reports no such reserve.
- **Fix:** `computeGrowthBytes` adds the reserve back, so it equals the partition's own limit on both sides.
- **Test:** `MemoryLimitTest.shouldNotKeepMigratingAFullBookBetweenPartitionsWithTheSameLimit` has real partition nodes. Without the fix it
  counts 9 migrations in 60 s.
