description: >-
  30 minutes of constant load with the default timeouts and no fault. Any takeover during the load is a false failover.
  It keeps an 8-core machine about 70% busy.

# 72M commands: 8 GB of history and samples, and 7 GB for three journals.
cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2
  settings:
    # Bounds the disk usage of the run.
    feed: {max_segment_count: 4}

duration_seconds: 1800
warmup_seconds: 10

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8}

flows:
  - pairs: all
    per_second: 1000
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

# Checkpoints of the large book add periodic CPU and disk load.
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 500000}
