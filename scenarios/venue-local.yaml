description: >-
  The venue's whole shape on one 32-core machine, with the whole surge and a reduced base rate. The default policy moves
  the hot pair, and an operator then moves it again at the full rate.

cluster:
  pairs: 400
  partitions: 40
  spares: 2
  gateways: 20

duration_seconds: 30
warmup_seconds: 20

sessions:
  # As in slice, the most active session sends about a third of the hot pair's commands.
  - {count: 60000, pairs_per_session: 4, skew: 0.6}

flows:
  - pairs: all
    per_second: 50
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 6, ramp_seconds: 2, per_second: 200000}

events:
  - {at_seconds: 20, action: migrate, pairs: 1}
