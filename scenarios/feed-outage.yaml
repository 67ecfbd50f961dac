description: >-
  The base load of long-tail. A gateway is killed while both feeds are paused, and later another just after a feed has lost its disk.

cluster: {pairs: 4000, partitions: 4, spares: 2, gateways: 2}
duration_seconds: 30
warmup_seconds: 5

sessions:
  - {name: active, count: 4000, pairs: 1-400, pairs_per_session: 4, skew: 0.8}
  - {name: tail, count: 4000, pairs: 401-4000, pairs_per_session: 2, skew: 0.2}
flows:
  - {pairs: 1-400, per_second: 290, pair_skew: 0.6}
  - {pairs: 401-4000, per_second: 1}
preloads:
  - {pairs: all, order_count: 50}
  - {pairs: 1-400, order_count: 1000}
faults:
  - {at_seconds: 3, role: feed, index: 0, action: pause, duration_seconds: 4}
  - {at_seconds: 3, role: feed, index: 1, action: pause, duration_seconds: 4}
  - {at_seconds: 3.5, role: gateway, index: 0, action: kill, duration_seconds: 1}
  - {at_seconds: 18, role: feed, index: 0, action: kill, disk: wiped, duration_seconds: 1}
  - {at_seconds: 21, role: gateway, index: 1, action: kill, duration_seconds: 1}
