description: The load of websocket.yaml over the binary protocol, for comparison.

cluster:
  pairs: 20
  partitions: 2
  spares: 1
  gateways: 1

duration_seconds: 20
warmup_seconds: 15

generator: {thread_count: 8}

sessions:
  - {protocol: binary, count: 200, pairs_per_session: 2, skew: 0}

flows:
  - {pairs: all, per_second: 2500}

preloads:
  - {pairs: all, order_count: 5000}
