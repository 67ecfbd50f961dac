description: >
  FIX sessions on one gateway at a steady rate, with one migration. Raise per_second, which is per pair, to find the
  gateway's capacity.

cluster:
  pairs: 8
  partitions: 2
  spares: 1
  gateways: 1
  settings:
    fix: {thread_count: 4}

duration_seconds: 20
warmup_seconds: 15

# A QuickFIX/J client costs far more CPU per command than the derived thread count assumes.
generator: {thread_count: 8}

sessions:
  - {name: fix, protocol: fix, count: 32, pairs_per_session: 2, skew: 0}

flows:
  - {pairs: all, per_second: 1250}

events:
  - {at_seconds: 15, action: migrate, pairs: 1}
