description: >-
  A funded pair opens with an uncross of 2M orders, while the other 39 pairs of slice trade. Nine of them share its
  partition. Only the other pairs have a flow, also from the sessions that receive the fills.

cluster:
  pairs:
    - {count: 40, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2000}
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 14
warmup_seconds: 5
allowance_lots: 1000000000
allowance_quote_units: 1000000000000000

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8}

flows:
  - {pairs: all, per_second: 3000}
  - {pairs: 1, per_second: 0}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2000000, crossed: true}

events:
  - {at_seconds: 6, action: open, pairs: 1}
