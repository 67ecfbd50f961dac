description: >-
  weak-source with a surge to 250,000 commands/s, so that the source's demand is about 1.2 times what it serves with
  --no-migration.

cluster: {pairs: 20, partitions: 2, spares: 2, gateways: 2}
duration_seconds: 18
warmup_seconds: 4

sessions:
  - {count: 200, pairs_per_session: 4, skew: 0.8}
flows:
  - {pairs: all, per_second: 3000}
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}
surges:
  - {pairs: 1, at_seconds: 4, ramp_seconds: 0.1, per_second: 250000}
faults:
  - {at_seconds: 4, role: partition, index: 0, action: restrict_cpu, cpu_fraction: 0.2, duration_seconds: 10}
