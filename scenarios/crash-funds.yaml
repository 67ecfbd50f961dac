description: >-
  crash with funds checks and fees on every pair. The hot pair and two others hold an auction every 7 s, so that
  migrations and faults meet auctions and uncrosses.

cluster:
  pairs:
    - {count: 40, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2000}
  partitions: 4
  spares: 2
  gateways: 2

duration_seconds: 274
max_extension_seconds: 120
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
  - {pairs: 1, at_seconds: 2, ramp_seconds: 2, per_second: 200000}

faults:
  # An owner that wakes a minute later
  - {at_seconds: 6, role: owner, pairs: 40, action: pause, duration_seconds: 60}

  # prepare
  - {at_seconds: 8, pairs: 1, migrate: true, phase: prepare, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 11, pairs: 1, migrate: true, phase: prepare, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 14, pairs: 1, migrate: true, phase: prepare, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 17, pairs: 1, migrate: true, phase: prepare, role: source, action: partition, duration_seconds: 2}
  - {at_seconds: 20, pairs: 1, migrate: true, phase: prepare, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 23, pairs: 1, migrate: true, phase: prepare, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 26, pairs: 1, migrate: true, phase: prepare, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 29, pairs: 1, migrate: true, phase: prepare, role: coordinator, action: partition, duration_seconds: 2}
  - {at_seconds: 32, pairs: 1, migrate: true, phase: prepare, role: target, action: partition, duration_seconds: 2}
  - {at_seconds: 35, pairs: 1, migrate: true, phase: prepare, role: journal, index: 0, action: kill, duration_seconds: 1}

  # snapshot
  - {at_seconds: 39, pairs: 1, migrate: true, phase: snapshot, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 42, pairs: 1, migrate: true, phase: snapshot, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 45, pairs: 1, migrate: true, phase: snapshot, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 48, pairs: 1, migrate: true, phase: snapshot, role: source, action: partition, duration_seconds: 3.6}
  - {at_seconds: 52, pairs: 1, migrate: true, phase: snapshot, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 55, pairs: 1, migrate: true, phase: snapshot, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 58, pairs: 1, migrate: true, phase: snapshot, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 61, pairs: 1, migrate: true, phase: snapshot, role: coordinator, action: partition, duration_seconds: 3.6}
  - {at_seconds: 65, pairs: 1, migrate: true, phase: snapshot, role: target, action: partition, duration_seconds: 3.6}
  - {at_seconds: 69, pairs: 1, migrate: true, phase: snapshot, role: gateway, index: 0, action: kill, duration_seconds: 1}

  # catch_up
  - {at_seconds: 73, pairs: 1, migrate: true, phase: catch_up, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 76, pairs: 1, migrate: true, phase: catch_up, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 79, pairs: 1, migrate: true, phase: catch_up, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 82, pairs: 1, migrate: true, phase: catch_up, role: source, action: partition, duration_seconds: 2}
  - {at_seconds: 85, pairs: 1, migrate: true, phase: catch_up, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 88, pairs: 1, migrate: true, phase: catch_up, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 91, pairs: 1, migrate: true, phase: catch_up, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 94, pairs: 1, migrate: true, phase: catch_up, role: coordinator, action: partition, duration_seconds: 2}
  - {at_seconds: 97, pairs: 1, migrate: true, phase: catch_up, role: target, action: partition, duration_seconds: 2}
  - {at_seconds: 100, pairs: 1, migrate: true, phase: catch_up, role: journal, index: 1, action: restart, disk: old}

  # cutover
  - {at_seconds: 104, pairs: 1, migrate: true, phase: cutover, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 107, pairs: 1, migrate: true, phase: cutover, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 110, pairs: 1, migrate: true, phase: cutover, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 113, pairs: 1, migrate: true, phase: cutover, role: source, action: partition, duration_seconds: 3.6}
  - {at_seconds: 117, pairs: 1, migrate: true, phase: cutover, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 120, pairs: 1, migrate: true, phase: cutover, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 123, pairs: 1, migrate: true, phase: cutover, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 126, pairs: 1, migrate: true, phase: cutover, role: coordinator, action: partition, duration_seconds: 3.6}
  - {at_seconds: 130, pairs: 1, migrate: true, phase: cutover, role: target, action: partition, duration_seconds: 3.6}
  - {at_seconds: 134, pairs: 1, migrate: true, phase: cutover, role: feed, index: 0, action: restart, disk: wiped}

  # cutover, after the seal
  - {at_seconds: 138, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 141, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 144, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 147, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: partition, duration_seconds: 2}
  - {at_seconds: 150, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 153, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 156, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 159, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: coordinator, action: partition, duration_seconds: 2}
  - {at_seconds: 162, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: target, action: partition, duration_seconds: 2}
  - {at_seconds: 165, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: journal, index: 2, action: restart, disk: wiped}

  # completed
  - {at_seconds: 169, pairs: 1, migrate: true, phase: completed, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 172, pairs: 1, migrate: true, phase: completed, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 175, pairs: 1, migrate: true, phase: completed, role: target, action: pause, duration_seconds: 2}
  - {at_seconds: 178, pairs: 1, migrate: true, phase: completed, role: source, action: partition, duration_seconds: 3.6}
  - {at_seconds: 182, pairs: 1, migrate: true, phase: completed, role: coordinator, action: pause, duration_seconds: 2}
  - {at_seconds: 185, pairs: 1, migrate: true, phase: completed, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 188, pairs: 1, migrate: true, phase: completed, role: source, action: pause, duration_seconds: 2}
  - {at_seconds: 191, pairs: 1, migrate: true, phase: completed, role: coordinator, action: partition, duration_seconds: 3.6}
  - {at_seconds: 195, pairs: 1, migrate: true, phase: completed, role: target, action: partition, duration_seconds: 3.6}
  - {at_seconds: 199, pairs: 1, migrate: true, phase: completed, role: gateway, index: 1, action: pause, duration_seconds: 2}

  # One-way and partial cuts
  - {at_seconds: 203, pairs: 1, migrate: true, phase: cutover, role: source, action: partition_outbound, duration_seconds: 2}
  - {at_seconds: 206, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: partition_inbound, duration_seconds: 2}
  - {at_seconds: 209, pairs: 1, migrate: true, phase: cutover, role: target, action: partition_outbound, duration_seconds: 2}
  - {at_seconds: 212, pairs: 1, migrate: true, phase: catch_up, role: target, action: partition_inbound, duration_seconds: 2}
  - {at_seconds: 215, pairs: 1, migrate: true, phase: cutover, role: target, action: partition, peers: [journal], duration_seconds: 2}
  - {at_seconds: 218, pairs: 1, migrate: true, phase: snapshot, role: source, action: partition, peers: [journal], duration_seconds: 2}
  - {at_seconds: 221, pairs: 1, migrate: true, phase: catch_up, role: source, action: partition, peers: [coordinator], duration_seconds: 2}
  - {at_seconds: 224, pairs: 1, migrate: true, phase: cutover, role: journal, index: 0, action: partition, duration_seconds: 2}
  - {at_seconds: 227, pairs: 1, migrate: true, phase: cutover, role: gateway, index: 0, action: partition, duration_seconds: 2}
  - {at_seconds: 230, pairs: 1, migrate: true, phase: cutover, role: feed, index: 1, action: partition, duration_seconds: 2}

  # Two nodes at once
  - {at_seconds: 233, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 233, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: target, action: kill, duration_seconds: 0.5}
  - {at_seconds: 238, pairs: 1, migrate: true, phase: cutover, role: coordinator, action: kill, duration_seconds: 0.5}
  - {at_seconds: 238, pairs: 1, migrate: true, phase: cutover, role: target, action: pause, duration_seconds: 3}
  - {at_seconds: 243, pairs: 1, migrate: true, phase: catch_up, role: journal, index: 1, action: pause, duration_seconds: 2}
  - {at_seconds: 243, pairs: 1, migrate: true, phase: catch_up, role: source, action: partition, duration_seconds: 2}
  - {at_seconds: 248, pairs: 1, migrate: true, phase: snapshot, role: coordinator, action: partition, duration_seconds: 4}
  - {at_seconds: 248, pairs: 1, migrate: true, phase: snapshot, role: source, action: kill, duration_seconds: 0.5}
  - {at_seconds: 253, pairs: 1, migrate: true, phase: cutover, role: zookeeper, index: 0, action: kill, duration_seconds: 0.5}
  - {at_seconds: 253, pairs: 1, migrate: true, phase: cutover, role: feed, index: 0, action: pause, duration_seconds: 2}

events:
  - {at_seconds: 268, action: migrate, pairs: 1}
  - {at_seconds: 6, action: auction, pairs: 1-3, duration_seconds: 2, count: 37, interval_seconds: 7}
