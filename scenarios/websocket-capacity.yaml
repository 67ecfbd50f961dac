description: One gateway at a rate that rises every 3 s, to find its capacity for the sessions of websocket.yaml.

cluster:
  pairs: 20
  partitions: 2
  spares: 1
  gateways: 1

duration_seconds: 15
warmup_seconds: 15

generator: {thread_count: 8}

sessions:
  - {protocol: websocket, count: 200, pairs_per_session: 2, skew: 0}

flows:
  - pairs: all
    schedule:
      - {at_seconds: 0, per_second: 2500}
      - {at_seconds: 3, per_second: 2500}
      - {at_seconds: 3, per_second: 5000}
      - {at_seconds: 6, per_second: 5000}
      - {at_seconds: 6, per_second: 10000}
      - {at_seconds: 9, per_second: 10000}
      - {at_seconds: 9, per_second: 15000}
      - {at_seconds: 12, per_second: 15000}
      - {at_seconds: 12, per_second: 20000}
      - {at_seconds: 15, per_second: 20000}

preloads:
  - {pairs: all, order_count: 5000}
