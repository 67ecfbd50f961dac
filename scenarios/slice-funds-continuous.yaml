description: >-
  slice with funds checks and fees on every pair, and with no auction.

cluster:
  pairs:
    - {count: 40, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2000}
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 30
warmup_seconds: 5
allowance_lots: 1000000000
allowance_quote_units: 1000000000000000

sessions:
  - {count: 6000, pairs_per_session: 4, skew: 0.8}

flows:
  - pairs: all
    per_second: 3000
    microbursts: {interval_millis: 100, duration_millis: 2, factor: 3}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 6, ramp_seconds: 2, per_second: 200000}

events:
  - {at_seconds: 20, action: migrate, pairs: 1}
