description: One pair with 2.1M resting orders takes 200,000 commands/s for 70 s. With --keep-data, it leaves a journal for measuring beacon replay.

cluster: {pairs: 1, partitions: 1, spares: 0, gateways: 1}
duration_seconds: 70
warmup_seconds: 3

sessions:
  - {count: 200, pairs_per_session: 1, skew: 0.6}
flows:
  - {pairs: all, per_second: 200000}
preloads:
  - {pairs: 1, order_count: 2100000}
