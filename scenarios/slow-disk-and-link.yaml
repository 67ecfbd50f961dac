description: >-
  One member at a time has a slow disk or slow links for 4 s: a journal replica's disk, and then the links of a replica, a
  partition and a gateway.

link_round_trip_millis: 1
cluster: {pairs: 40, partitions: 3, spares: 1, gateways: 3, journals: 3, feeds: 3, zones: 3, settings: {gateway: {shard_count: 2}}}
duration_seconds: 32
warmup_seconds: 8

sessions:
  - {name: makers, count: 12, pairs_per_session: 40, weight: 60, skew: 0.3, cancel_on_disconnect: true, cancel_grace_millis: 2000}
  - {name: retail, count: 1000, pairs_per_session: 2, skew: 0.4}
flows:
  - {pairs: all, per_second: 1000, pair_skew: 0.5}
preloads:
  - {pairs: all, order_count: 1000}
faults:
  - {at_seconds: 4, role: journal, index: 0, action: slow_disk, added_millis: 30, duration_seconds: 4}
  - {at_seconds: 11, role: journal, index: 1, action: slow_link, added_millis: 30, duration_seconds: 4}
  - {at_seconds: 18, role: partition, index: 1, action: slow_link, added_millis: 30, duration_seconds: 4}
  - {at_seconds: 25, role: gateway, index: 1, action: slow_link, added_millis: 30, duration_seconds: 4}
