description: >-
  The load of slice. The hot pair's owner is killed, and its successor is paused. A journal replica and a gateway are
  then killed, and an operator moves the pair.

cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 44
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
  - {pairs: 1, at_seconds: 2, ramp_seconds: 2, per_second: 200000}

faults:
  - {at_seconds: 12, role: owner, pairs: 1, action: kill, duration_seconds: 1}
  - {at_seconds: 22, role: owner, pairs: 1, action: pause, duration_seconds: 2}
  - {at_seconds: 28, role: journal, index: 0, action: kill, duration_seconds: 1}
  - {at_seconds: 34, role: gateway, index: 0, action: kill, duration_seconds: 1}

events:
  - {at_seconds: 40, action: migrate, pairs: 1}
