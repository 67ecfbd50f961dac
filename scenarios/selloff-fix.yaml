description: >-
  selloff in which 40 brokers on FIX with TLS take the place of a tenth of the retail sessions. They send about 13,000 commands/s at
  the peak. A QuickFIX/J client costs too much CPU time for one machine to send the whole retail load that way.

cluster: {pairs: 100, partitions: 4, spares: 2, gateways: 2, tls: {enabled: true}}
duration_seconds: 26
warmup_seconds: 15

sessions:
  - {name: makers, count: 30, pairs_per_session: 30, weight: 60, skew: 0.4}
  - {name: retail, protocol: websocket, count: 5400, pairs: 1-40, pairs_per_session: 3, skew: 0.2}
  - {name: brokers, protocol: fix, count: 40, pairs: 1-40, pairs_per_session: 3, weight: 15, skew: 0.2}
flows:
  - pairs: all
    pair_skew: 0.8
    schedule:
      - {at_seconds: 4, per_second: 300}
      - {at_seconds: 7, per_second: 1000}
    hold_book_size: false
    mix: {limit: 50, cancel: 20, replace: 5, marketable_limit: 8, immediate_or_cancel: 10, market: 7}
    prices: {drift_per_second: -60}
preloads:
  - {pairs: all, order_count: 3000}
  - {pairs: 1, order_count: 2100000}
surges:
  - {pairs: 1, at_seconds: 4, ramp_seconds: 2, per_second: 200000}
events:
  - {at_seconds: 16, action: migrate, pairs: 1}
