description: >-
  Twelve makers with cancel-on-disconnect quote all 40 pairs, mostly by replacing orders, so a delay on one pair holds back
  their results on all. Three pairs surge within 200 ms, two of them on one partition, and there are two spares.

cluster: {pairs: 40, partitions: 4, spares: 2, gateways: 2}
duration_seconds: 6
warmup_seconds: 3

sessions:
  - {name: makers, count: 12, pairs_per_session: 40, weight: 100, skew: 0.5, cancel_on_disconnect: true}
  - {name: retail, count: 2000, pairs_per_session: 1}
flows:
  - pairs: all
    per_second: 5000
    mix: {post_only: 14, replace: 70, cancel: 13, immediate_or_cancel: 3}
    microbursts: {correlated: true}
preloads:
  - {pairs: all, order_count: 10000}
  - {pairs: [1, 2, 5], order_count: 400000}
surges:
  - {pairs: [1, 2], at_seconds: 1, ramp_seconds: 0.2, per_second: 150000}
  - {pairs: 5, at_seconds: 1.2, ramp_seconds: 0.05, per_second: 100000}
events:
  - {at_seconds: 4, action: migrate, pairs: 1}
