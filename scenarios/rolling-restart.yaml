description: >-
  The load of slice while every node is restarted in turn. Each partition is drained first, and each restart waits until
  the cluster is ready again.

cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 178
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
  - {at_seconds: 6, role: zookeeper, index: 0, action: restart, wait_until_ready: true}
  - {at_seconds: 12, role: zookeeper, index: 1, action: restart, wait_until_ready: true}
  - {at_seconds: 18, role: zookeeper, index: 2, action: restart, wait_until_ready: true}
  - {at_seconds: 24, role: coordinator, index: 0, action: restart, wait_until_ready: true}
  - {at_seconds: 29, role: coordinator, index: 1, action: restart, wait_until_ready: true}
  - {at_seconds: 34, role: coordinator, index: 2, action: restart, wait_until_ready: true}
  - {at_seconds: 39, role: journal, index: 0, action: restart, wait_until_ready: true}
  - {at_seconds: 47, role: journal, index: 1, action: restart, wait_until_ready: true}
  - {at_seconds: 55, role: journal, index: 2, action: restart, wait_until_ready: true}
  - {at_seconds: 63, role: feed, index: 0, action: restart, wait_until_ready: true}
  - {at_seconds: 69, role: feed, index: 1, action: restart, wait_until_ready: true}
  - {at_seconds: 75, role: partition, index: 0, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 86, role: partition, index: 1, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 97, role: partition, index: 2, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 108, role: partition, index: 3, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 119, role: partition, index: 4, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 130, role: partition, index: 5, action: restart, wait_until_ready: true, drain: true}
  - {at_seconds: 141, role: gateway, index: 0, action: restart, wait_until_ready: true}
  - {at_seconds: 147, role: gateway, index: 1, action: restart, wait_until_ready: true}
