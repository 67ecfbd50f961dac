description: >-
  A tenth of venue-long-tail on one machine, with the links of separate machines: 400 pairs, of which each partition has 10 active
  ones, and makers on every partition. The load rises from 120,000 to about 500,000 commands/s, with one surge.

# Each node has the threads and the batch interval that it would have on its own machine.
link_round_trip_millis: 3
cluster:
  pairs: 400
  partitions: 4
  spares: 1
  gateways: 3
  journals: 3
  feeds: 3
  zones: 3
  settings:
    gateway: {shard_count: 4}
duration_seconds: 26
warmup_seconds: 15

sessions:
  - {name: makers, count: 10, pairs: 1-50, pairs_per_session: 50, weight: 60, skew: 0.5, cancel_on_disconnect: true}
  - {name: retail, count: 12000, pairs: 1-40, pairs_per_session: 3, skew: 0.5}
  - {name: tail, count: 3000, pairs: 41-400, pairs_per_session: 2, skew: 0.2}
flows:
  - pairs: 1-40
    pair_skew: 0.3
    schedule:
      - {at_seconds: 8, per_second: 3000}
      - {at_seconds: 10, per_second: 7800}
  - {pairs: 41-400, per_second: 2}
preloads:
  - {pairs: all, order_count: 50}
  - {pairs: 1-40, order_count: 5000}
  - {pairs: 1, order_count: 2100000}
surges:
  - {pairs: 1, at_seconds: 8, ramp_seconds: 2, per_second: 200000}
