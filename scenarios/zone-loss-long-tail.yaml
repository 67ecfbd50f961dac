description: >-
  The cluster, moves and faults of zone-loss, with the 4,000 pairs and the load of long-tail.

cluster: {pairs: 4000, partitions: 6, spares: 3, gateways: 3, journals: 3, feeds: 3, coordinators: 3, zones: 3}
duration_seconds: 56
warmup_seconds: 8
generator: {max_attempt_count: 10}

sessions:
  - {name: active, count: 4000, pairs: 1-400, pairs_per_session: 4, skew: 0.8}
  - {name: tail, count: 4000, pairs: 401-4000, pairs_per_session: 2, skew: 0.2}
flows:
  - {pairs: 1-400, per_second: 290, pair_skew: 0.6}
  - {pairs: 401-4000, per_second: 1}
preloads:
  - {pairs: all, order_count: 50}
  - {pairs: 1-400, order_count: 1000}
  - {pairs: 1, order_count: 2100000}
surges:
  - {pairs: 1, at_seconds: 6, ramp_seconds: 2, per_second: 200000}
events:
  - {at_seconds: 7, action: migrate, pairs: 1, partition: 7}
  - {at_seconds: 36, action: migrate, pairs: 1, partition: 8}
faults:
  - {at_seconds: 12, pairs: 1, phase: cutover, migrate: true, role: zone, index: 1, action: kill, duration_seconds: 10}
  - {at_seconds: 40, role: zone, index: 2, action: pause, duration_seconds: 10}
