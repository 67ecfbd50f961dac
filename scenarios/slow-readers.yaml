description: >-
  Sessions with a quarter of a surge to 200,000 commands/s stop reading across both of its migrations, and keep sending.
  Only the other sessions are measured.

cluster: {pairs: 20, partitions: 2, spares: 2, gateways: 2}
duration_seconds: 7
warmup_seconds: 3

sessions:
  - {name: slow, count: 16, pairs: 1, pairs_per_session: 1, weight: 2, skew: 0, measured: false}
  - {name: traders, count: 1000, pairs_per_session: 2, skew: 0}
flows:
  - {pairs: all, per_second: 3000}
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 600000}
surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 0.5, per_second: 200000}
events:
  - {at_seconds: 0.9, action: stop_reading, group: slow, duration_seconds: 2, count: 2, interval_seconds: 2.5}
  - {at_seconds: 5, action: migrate, pairs: 1}
