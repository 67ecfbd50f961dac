description: >-
  Pair 1 crosses the policy's threshold of about 12,000 commands/s every second. Pair 2 then surges too, and a
  second spare joins the running cluster. Each pair should end on a spare of its own, and neither should return.

cluster: {pairs: 8, partitions: 2, spares: 1, gateways: 1}

duration_seconds: 30
warmup_seconds: 4

sessions:
  - {count: 64, pairs_per_session: 2}

flows:
  - {pairs: all, per_second: 3000}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: [1, 2], order_count: 200000}

surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 3, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 5, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 7, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 9, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 11, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 15, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 19, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 23, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 1, at_seconds: 27, ramp_seconds: 0.2, hold_seconds: 0.6, decline_seconds: 0.2, per_second: 20000}
  - {pairs: 2, at_seconds: 4, ramp_seconds: 1, per_second: 20000}

events:
  - {at_seconds: 6, action: add_spare}
