description: >-
  2.5 times the venue, at 3.2M commands/s, for separate machines (docs/deployment.md). The default policy moves the hot pair,
  and an operator then moves it again at the full rate.

# With --attach, the attached cluster file replaces this section. It should have these counts.
cluster:
  pairs: 1000
  partitions: 100
  spares: 8
  gateways: 50
  journals: 30
  feeds: 25

duration_seconds: 28
warmup_seconds: 12

sessions:
  # As in slice, the most active session sends about a third of the hot pair's commands.
  - {count: 150000, pairs_per_session: 4, skew: 0.6}

flows:
  - pairs: all
    per_second: 3000
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 3, ramp_seconds: 2, per_second: 200000}

events:
  - {at_seconds: 14, action: migrate, pairs: 1}
