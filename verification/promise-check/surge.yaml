description: Background load for record.py, with `beacon bench --attach`. Pair 1 surges, and its mid price oscillates.

duration_seconds: 150
warmup_seconds: 3
drain_timeout_seconds: 60

sessions:
  - {name: makers, count: 20, pairs_per_session: 3, weight: 5, cancel_on_disconnect: true}
  - {name: retail, count: 200, pairs_per_session: 2}

flows:
  - {pairs: all, per_second: 1000, pair_skew: 1}
  - {pairs: 1, per_second: 4000, prices: {oscillation_amplitude: 10}}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 400000}

surges:
  - {pairs: 1, at_seconds: 5, hold_seconds: 55, per_second: 100000}
  - {pairs: 1, at_seconds: 80, hold_seconds: 60, per_second: 100000}
  - {pairs: 2, at_seconds: 50, hold_seconds: 20, per_second: 30000}
