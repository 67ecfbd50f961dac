description: >-
  10,000 pairs and 200,000 sessions at a light load. No pair needs to move. It needs 14 gateways if a process may open 20,000 files.

cluster:
  pairs: 10000
  partitions: 4
  spares: 1
  gateways: 14
  settings: {gateway: {shard_count: 1}}

duration_seconds: 15
warmup_seconds: 5

sessions:
  - {count: 200000, pairs_per_session: 2, skew: 0.2}

flows:
  - {pairs: all, per_second: 1}
