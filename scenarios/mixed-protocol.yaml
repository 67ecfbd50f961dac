description: >-
  Binary, WebSocket and FIX sessions trade the same pairs. An operator moves a busy pair with 200,000 resting orders, and
  then moves it again.

cluster:
  pairs: 8
  partitions: 2
  spares: 2
  gateways: 2

duration_seconds: 20
warmup_seconds: 15

generator: {thread_count: 8}

sessions:
  - {name: binary, protocol: binary, count: 200, pairs_per_session: 2, skew: 0}
  - {name: websocket, protocol: websocket, count: 200, pairs_per_session: 2, skew: 0}
  - {name: fix, protocol: fix, count: 32, pairs_per_session: 2, skew: 0}

flows:
  - {pairs: all, per_second: 2500}
  - {pairs: 1, per_second: 20000}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 200000}

events:
  - {at_seconds: 6, action: migrate, pairs: 1}
  - {at_seconds: 14, action: migrate, pairs: 1}
