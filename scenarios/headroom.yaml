description: >-
  Five times the book and the rate of slice. A pair with over 10M resting orders ramps to 1,000,000 commands/s. The
  default policy moves it, and an operator then moves it again at the full rate.

cluster:
  partitions: 2
  spares: 2
  gateways: 2
  pairs:
    - {count: 10, partition: 0}
    - {count: 4, partition: 1}

duration_seconds: 20
warmup_seconds: 4

sessions:
  - {name: hot, count: 32, pairs: 1, pairs_per_session: 1, skew: 0.3}
  - {name: colocated, count: 18, pairs: 2-10, pairs_per_session: 1, skew: 0}
  - {name: shared, count: 4, pairs: [1, 11], pairs_per_session: 2, skew: 0, weight: 0.25}
  - {name: other, count: 6, pairs: 12-14, pairs_per_session: 1, skew: 0}

flows:
  - {pairs: all, per_second: 3000}
  - pairs: 1
    per_second: 50000
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 10100000}

surges:
  - {pairs: 1, at_seconds: 2, ramp_seconds: 2, per_second: 1000000}

events:
  - {at_seconds: 10, action: migrate, pairs: 1}
