description: The load of surge.yaml on the first six pairs, and a few commands on each other pair.

duration_seconds: 150
warmup_seconds: 3
drain_timeout_seconds: 60

sessions:
  - {name: makers, count: 20, pairs: 1-6, pairs_per_session: 3, weight: 5, cancel_on_disconnect: true}
  - {name: retail, count: 200, pairs: 1-6, pairs_per_session: 2}
  - {name: tail, count: 400, pairs_per_session: 10}

flows:
  - {pairs: 1-6, per_second: 1000, pair_skew: 1}
  - {pairs: 1, per_second: 4000, prices: {oscillation_amplitude: 10}}
  - {pairs: all, per_second: 2}

preloads:
  - {pairs: 1-6, order_count: 5000}
  - {pairs: 1, order_count: 400000}

surges:
  - {pairs: 1, at_seconds: 5, hold_seconds: 55, per_second: 100000}
  - {pairs: 1, at_seconds: 80, hold_seconds: 60, per_second: 100000}
  - {pairs: 2, at_seconds: 50, hold_seconds: 20, per_second: 30000}
