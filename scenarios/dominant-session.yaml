description: >-
  One session sends nine tenths of a surge to 300,000 commands/s, on a sparse book of 1M orders over 800,000 prices. The
  policy moves the pair, and an operator moves it again.

cluster: {pairs: 20, partitions: 2, spares: 2, gateways: 2}
duration_seconds: 6
warmup_seconds: 3

sessions:
  - {name: dominant, count: 1, pairs: 1, pairs_per_session: 1, weight: 450}
  - {name: traders, count: 500, pairs_per_session: 2, skew: 0}
flows:
  - {pairs: all, per_second: 3000}
  - {pairs: 1, per_second: 3000, prices: {passive_offset: {min: 1, max: 400000}}}
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 1000000}
surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 0.3, per_second: 300000}
events:
  - {at_seconds: 4, action: migrate, pairs: 1}
