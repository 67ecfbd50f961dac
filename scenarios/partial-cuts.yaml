description: >-
  The load of slice, under cuts that leave some partition able to serve. Each lasts longer than the transport's timeout.
  Partitions 4 and 5 are the spares, and 4 owns the hot pair at first.

cluster:
  pairs: 40
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 50
warmup_seconds: 5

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
  - {pairs: 1, at_seconds: 2, ramp_seconds: 2, per_second: 200000}

faults:
  # The leader hears only a spare, which reaches one journal replica.
  - at_seconds: 8
    role: coordinator
    action: partition
    same_side_nodes: [partition-5]
    peer_nodes: [partition-0, partition-1, partition-2, partition-3, partition-4, journal-1, journal-2]
    duration_seconds: 4
  # The leader hears only a spare, which reaches no gateway.
  - at_seconds: 15
    role: coordinator
    action: partition
    same_side_nodes: [partition-5]
    peer_nodes: [partition-0, partition-1, partition-2, partition-3, partition-4, gateway-0, gateway-1]
    duration_seconds: 4
  # The gateways reach neither the hot pair's owner nor the leader.
  - at_seconds: 22
    role: coordinator
    action: partition
    same_side_nodes: [partition-4]
    peer_nodes: [gateway-0, gateway-1]
    duration_seconds: 4
  # A shared partition and the leader reach no journal quorum.
  - at_seconds: 29
    role: coordinator
    action: partition
    same_side_nodes: [partition-2]
    peer_nodes: [journal-1, journal-2]
    duration_seconds: 4
  # The hot pair's owner sends to the gateways, but receives nothing from them.
  - {at_seconds: 36, role: owner, pairs: 1, action: partition_inbound, peers: [gateway], duration_seconds: 4}
  - {at_seconds: 43, role: owner, pairs: 1, action: partition, peers: [feed], duration_seconds: 4}
