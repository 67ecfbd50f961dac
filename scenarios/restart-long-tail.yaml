description: >-
  The base load of long-tail. A journal replica is down for 6 s and catches up. Later every member is killed and started at once.

cluster: {pairs: 4000, partitions: 4, spares: 2, gateways: 2, zones: 3}
duration_seconds: 34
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
  - {pairs: 1, order_count: 2100000}
faults:
  - {at_seconds: 2, role: journal, index: 2, duration_seconds: 6}
  - {at_seconds: 18, role: zone, index: 0, duration_seconds: 1}
  - {at_seconds: 18, role: zone, index: 1, duration_seconds: 1}
  - {at_seconds: 18, role: zone, index: 2, duration_seconds: 1}
