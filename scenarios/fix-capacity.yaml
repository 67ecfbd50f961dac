description: One gateway at a rate that rises every 3 s, to find its capacity for the sessions of fix.yaml.

cluster:
  pairs: 8
  partitions: 2
  spares: 1
  gateways: 1
  settings:
    fix: {thread_count: 4}

duration_seconds: 15
warmup_seconds: 15

# A QuickFIX/J client costs far more CPU per command than the derived thread count assumes.
generator: {thread_count: 8}

sessions:
  - {name: fix, protocol: fix, count: 32, pairs_per_session: 2, skew: 0}

flows:
  - pairs: all
    schedule:
      - {at_seconds: 0, per_second: 1250}
      - {at_seconds: 3, per_second: 1250}
      - {at_seconds: 3, per_second: 2500}
      - {at_seconds: 6, per_second: 2500}
      - {at_seconds: 6, per_second: 3750}
      - {at_seconds: 9, per_second: 3750}
      - {at_seconds: 9, per_second: 5625}
      - {at_seconds: 12, per_second: 5625}
      - {at_seconds: 12, per_second: 7500}
      - {at_seconds: 15, per_second: 7500}
