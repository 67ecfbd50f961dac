description: >-
  slice, with a snapshot transfer of about 3 s and a target whose CPU is restricted during catch_up, so that it replays
  more slowly than commands arrive. The source has to throttle the pair to complete the migration.

cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2
  settings: {partition: {snapshot_bytes_per_second: 24000000}}

duration_seconds: 50
warmup_seconds: 5

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8}

flows:
  - pairs: all
    per_second: 3000
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 6, ramp_seconds: 2, per_second: 200000}

events:
  - {at_seconds: 28, action: migrate, pairs: 1}

faults:
  - {at_seconds: 0, pairs: 1, phase: catch_up, role: target, action: restrict_cpu, cpu_fraction: 0.2, replay_per_second: 160000}
  - {at_seconds: 27, pairs: 1, phase: catch_up, role: target, action: restrict_cpu, cpu_fraction: 0.2, replay_per_second: 160000}
