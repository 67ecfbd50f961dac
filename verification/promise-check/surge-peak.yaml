description: The whole surge of the reference venue on pair 1, and 100,000 commands/s on the first six pairs together. Use a scale of 1.

duration_seconds: 55
warmup_seconds: 3
drain_timeout_seconds: 60

sessions:
  - {name: makers, count: 20, pairs_per_session: 3, weight: 5, cancel_on_disconnect: true}
  - {name: retail, count: 3000, pairs_per_session: 2}
  - {name: browsers, count: 500, pairs_per_session: 2, protocol: websocket}

flows:
  - {pairs: all, per_second: 17000}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 2, per_second: 200000}
