description: >-
  A market-wide event with two spares. Five of 24 pairs with Zipf popularity surge together, the three largest on one
  partition, and the largest last. The surges end, the pairs return, and other pairs join the recurrence.

cluster:
  pairs: 24
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 32
warmup_seconds: 4

sessions:
  - {count: 96, pairs_per_session: 2, skew: 0.5}

flows:
  - pairs: all
    per_second: 3000
    pair_skew: 1
    microbursts: {correlated: true}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: [1, 2, 3, 5, 9], order_count: 300000}

surges:
  - {pairs: [2, 3], at_seconds: 2, ramp_seconds: 0.5, hold_seconds: 5, per_second: 100000}
  - {pairs: [5, 9], at_seconds: 2.2, ramp_seconds: 1, hold_seconds: 4, per_second: 200000}
  - {pairs: 1, at_seconds: 2.5, ramp_seconds: 1, hold_seconds: 4, per_second: 600000}
  - {pairs: [4, 5], at_seconds: 25, ramp_seconds: 0.5, hold_seconds: 4, per_second: 100000}
  - {pairs: [1, 6], at_seconds: 25, ramp_seconds: 1, hold_seconds: 4, per_second: 400000}
