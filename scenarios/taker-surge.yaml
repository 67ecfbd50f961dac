description: >-
  A surge of takers. A pair with 1M small resting orders steps to 150,000 commands/s at once, and a fifth of them trade,
  while the price falls through the book. The policy moves it, and an operator moves it again.

cluster: {pairs: 20, partitions: 2, spares: 2, gateways: 2}
duration_seconds: 6
warmup_seconds: 3

sessions:
  - {count: 400, pairs_per_session: 3, skew: 0.5}
flows:
  - {pairs: all, per_second: 3000}
  - pairs: 1
    per_second: 3000
    hold_book_size: false
    mix: {limit: 70, marketable_limit: 5, immediate_or_cancel: 8, fill_or_kill: 2, market: 5, cancel: 10}
    quantity: {type: lognormal, median: 20, sigma: 2, max: 100000}
    prices: {drift_per_second: -20}
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 1000000}
surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 0, per_second: 150000}
events:
  - {at_seconds: 4, action: migrate, pairs: 1}
