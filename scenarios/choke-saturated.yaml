description: >-
  choke with less CPU for the source from the surge on, so that its demand of 1,680,000 commands/s is about 1.2 times what it
  serves with --no-migration.

cluster:
  partitions: 2
  spares: 2
  gateways: 2
  pairs:
    - {count: 10, partition: 0}
    - {count: 4, partition: 1}

duration_seconds: 10
warmup_seconds: 4

sessions:
  - {name: hot, count: 32, pairs: 1, pairs_per_session: 1, skew: 0.3}
  - {name: colocated, count: 18, pairs: 2-10, pairs_per_session: 1, skew: 0}
  - {name: shared, count: 4, pairs: [1, 11], pairs_per_session: 2, skew: 0, weight: 0.25}
  - {name: other, count: 6, pairs: 12-14, pairs_per_session: 1, skew: 0}

flows:
  - {pairs: all, per_second: 3000}
  - {pairs: 2-10, per_second: 62500}
  - pairs: 1
    per_second: 50000
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 3, ramp_seconds: 0.1, per_second: 1120000}

faults:
  - {at_seconds: 3, role: partition, index: 0, action: restrict_cpu, cpu_fraction: 0.58, duration_seconds: 7}
