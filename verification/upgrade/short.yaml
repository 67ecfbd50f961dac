description: A light load with a surge, on every order-entry protocol, for check_upgrade.py.

cluster:
  pairs: 4
  partitions: 3
  spares: 0
  gateways: 2
  zones: 3
  settings: {partition: {warm_up_millis: 0}}

duration_seconds: 5
max_extension_seconds: 590
warmup_seconds: 2
drain_timeout_seconds: 120

sessions:
  - {name: binary, count: 30, pairs_per_session: 2, cancel_on_disconnect: true, cancel_grace_millis: 60000}
  - {name: websocket, count: 10, pairs_per_session: 2, protocol: websocket, cancel_on_disconnect: true, cancel_grace_millis: 60000}
  - {name: fix, count: 10, pairs_per_session: 2, protocol: fix, cancel_on_disconnect: true, cancel_grace_millis: 60000}

flows:
  - {pairs: all, per_second: 250}

preloads:
  - {pairs: all, order_count: 1000}
  - {pairs: 1, order_count: 20000}

surges:
  - {pairs: 1, at_seconds: 2, ramp_seconds: 2, per_second: 3000}
