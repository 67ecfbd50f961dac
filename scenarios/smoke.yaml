description: A small, short run with one automatic and one requested migration, for a quick check on any machine.

cluster:
  pairs: 6
  partitions: 2
  spares: 2
  gateways: 2

duration_seconds: 8
warmup_seconds: 3

sessions:
  - {count: 60, pairs_per_session: 2}

flows:
  - {pairs: all, per_second: 200}

preloads:
  - {pairs: 1, order_count: 20000}

surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 1, per_second: 8000}

events:
  - {at_seconds: 5, action: migrate, pairs: 1}
