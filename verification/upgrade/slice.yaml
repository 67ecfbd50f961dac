description: The load of slice, with cancel-on-disconnect and a grace period on every session, for check_upgrade.py.

cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 30
max_extension_seconds: 560
warmup_seconds: 5

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8, cancel_on_disconnect: true, cancel_grace_millis: 5000}

flows:
  - pairs: all
    per_second: 3000
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 0, ramp_seconds: 2, per_second: 200000}

events:
  - {at_seconds: 20, action: migrate, pairs: 1}
