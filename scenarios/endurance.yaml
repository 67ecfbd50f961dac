description: >-
  60 minutes on one machine. Every two minutes one of three pairs surges, so the policy moves each out and back ten
  times. The report's resources and time_series show whether memory and latency stay flat.

# About 145M commands: 15 GB of history and samples, and about as much for three journals and two feeds together.
cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2
  settings:
    # 512 MiB instead of 8 GiB, so that a reduced run also shows the feeds deleting old segments.
    feed: {max_segment_count: 4}

duration_seconds: 3600
warmup_seconds: 10

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8}

flows:
  - pairs: all
    per_second: 500
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}
  - {pairs: 2-3, order_count: 200000}

surges:
  - {pairs: 1, at_seconds: 60, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 180, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 300, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 420, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 540, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 660, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 780, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 900, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 1020, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 1140, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 1260, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 1380, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 1500, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 1620, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 1740, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 1860, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 1980, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 2100, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 2220, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 2340, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 2460, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 2580, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 2700, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 2820, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 2940, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 3060, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 3180, hold_seconds: 10, per_second: 200000}
  - {pairs: 1, at_seconds: 3300, hold_seconds: 10, per_second: 200000}
  - {pairs: 2, at_seconds: 3420, hold_seconds: 10, per_second: 200000}
  - {pairs: 3, at_seconds: 3540, hold_seconds: 10, per_second: 200000}
