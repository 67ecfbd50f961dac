description: >-
  On the only gateway thread, one session floods pair 1, one stops reading on pair 2, and one sends pair 3 fill-or-kill
  orders that each examine 50,000 orders. Only the other sessions are measured. They trade the same pairs.

cluster:
  pairs: 4
  partitions: 1
  spares: 0
  gateways: 1
  settings: {gateway: {shard_count: 1}}

duration_seconds: 14
warmup_seconds: 4

sessions:
  - {name: flooder, count: 1, pairs: 1, pairs_per_session: 1, weight: 2000, measured: false}
  - {name: stopped-reader, count: 1, pairs: 2, pairs_per_session: 1, weight: 500, measured: false}
  - {name: scanner, count: 1, pairs: 3, pairs_per_session: 1, weight: 0.01, measured: false}
  - {name: traders, count: 40, pairs_per_session: 1, skew: 0}

flows:
  - {pairs: all, per_second: 3000}
  - {pairs: 2, per_second: 100000}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 900000}
  - {pairs: 3, order_count: 100000}

surges:
  - {pairs: 1, at_seconds: 2, ramp_seconds: 0.1, hold_seconds: 3, decline_seconds: 0.1, per_second: 1500000}

events:
  - {at_seconds: 3, action: stop_reading, group: stopped-reader, duration_seconds: 6}
  - {at_seconds: 9, action: fill_or_kill_buy, pairs: 3, group: scanner, quantity: 1000000000000, count: 2000, interval_seconds: 0.001}
