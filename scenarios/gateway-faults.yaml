description: >-
  One of two gateways is killed, paused, cut off, and then restricted to a tenth of its CPU time. Its sessions resume on
  the other, and return before the next fault.

cluster: {pairs: 10, partitions: 1, spares: 0, gateways: 2}
duration_seconds: 140
warmup_seconds: 10

sessions:
  - {count: 1500, pairs_per_session: 4, skew: 0.8}
flows:
  - {pairs: all, per_second: 3000}
preloads:
  - {pairs: all, order_count: 5000}

faults:
  - {at_seconds: 3, role: gateway, index: 0, action: kill, duration_seconds: 1}
  - {at_seconds: 35, role: gateway, index: 1, action: pause, duration_seconds: 2}
  - {at_seconds: 65, role: gateway, index: 0, action: partition, duration_seconds: 2}
  - {at_seconds: 115, role: gateway, index: 1, action: restrict_cpu, cpu_fraction: 0.1, duration_seconds: 20}
