description: Twenty migrations of one pair at 50,000 commands/s from few sessions, to measure the cutover by itself.

cluster: {pairs: 1, partitions: 1, spares: 2, gateways: 2}

duration_seconds: 11
warmup_seconds: 4

sessions:
  - {count: 8, pairs_per_session: 1, skew: 0}

flows:
  - {pairs: 1, per_second: 50000}

preloads:
  - {pairs: 1, order_count: 100000}

events:
  - {at_seconds: 0.5, action: migrate, pairs: 1}
  - {at_seconds: 1.0, action: migrate, pairs: 1}
  - {at_seconds: 1.5, action: migrate, pairs: 1}
  - {at_seconds: 2.0, action: migrate, pairs: 1}
  - {at_seconds: 2.5, action: migrate, pairs: 1}
  - {at_seconds: 3.0, action: migrate, pairs: 1}
  - {at_seconds: 3.5, action: migrate, pairs: 1}
  - {at_seconds: 4.0, action: migrate, pairs: 1}
  - {at_seconds: 4.5, action: migrate, pairs: 1}
  - {at_seconds: 5.0, action: migrate, pairs: 1}
  - {at_seconds: 5.5, action: migrate, pairs: 1}
  - {at_seconds: 6.0, action: migrate, pairs: 1}
  - {at_seconds: 6.5, action: migrate, pairs: 1}
  - {at_seconds: 7.0, action: migrate, pairs: 1}
  - {at_seconds: 7.5, action: migrate, pairs: 1}
  - {at_seconds: 8.0, action: migrate, pairs: 1}
  - {at_seconds: 8.5, action: migrate, pairs: 1}
  - {at_seconds: 9.0, action: migrate, pairs: 1}
  - {at_seconds: 9.5, action: migrate, pairs: 1}
  - {at_seconds: 10.0, action: migrate, pairs: 1}
