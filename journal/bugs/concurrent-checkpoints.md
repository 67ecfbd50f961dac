# Simultaneous checkpoints exhaust the heap of a partition

- **Found by:** independent model-run check, partition-3.
- **Symptom:** Mass cancels on 560 pairs made every checkpoint due, and ended up to three partitions.
- **Cause:** Each store encodes 1.8 MB ahead on the heap, and nothing limited their number.
- **Fix:** `CheckpointPermits` admits 8 stores per partition, in the order of their requests and before the freeze. Stores after
  migrations have the same limit.
- **Test:** `ManyPairsMemoryTest.shouldLimitConcurrentCheckpointStoresAndServeEveryPair`.
- **Cost:** When many are due, a checkpoint is later, and a takeover without a standby replays more.
- **Failed attempt:** The test first paused the replicas to hold the stores. A store whose connection was not open by then sent nothing
  and was not counted, so the count depended on the trace. A slow disk holds them instead.
