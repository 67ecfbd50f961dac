description: >-
  WebSocket sessions send 50,000 commands/s to one gateway. websocket-binary.yaml is the same load over the binary
  protocol. Raise the rate with --scale to find the gateway's capacity.

cluster:
  pairs: 20
  partitions: 2
  spares: 1
  gateways: 1

duration_seconds: 20
warmup_seconds: 15

generator: {thread_count: 8}

sessions:
  - {protocol: websocket, count: 200, pairs_per_session: 2, skew: 0}

flows:
  - {pairs: all, per_second: 2500}

preloads:
  - {pairs: all, order_count: 5000}
