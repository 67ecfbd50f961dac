description: >-
  Whole zones fail in every way and in every phase of a migration, one at a time. A flapping zone and a slow one come first.

cluster: {pairs: 60, partitions: 3, spares: 3, gateways: 3, journals: 3, feeds: 3, coordinators: 3, zones: 3}
duration_seconds: 60
max_extension_seconds: 240
warmup_seconds: 5
generator: {max_attempt_count: 12}

sessions:
  - {count: 1500, pairs_per_session: 4, skew: 0.6}
  - {name: makers, count: 30, pairs_per_session: 20, weight: 5, cancel_on_disconnect: true}
flows:
  - {pairs: all, per_second: 400, pair_skew: 0.6}
preloads:
  - {pairs: all, order_count: 1000}
  - {pairs: 1, order_count: 500000}
surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 1, per_second: 60000}
faults:
  - {at_seconds: 3, role: zone, index: 0, action: partition, duration_seconds: 0.6}
  - {at_seconds: 4.2, role: zone, index: 0, action: partition, duration_seconds: 0.6}
  - {at_seconds: 5.4, role: zone, index: 0, action: partition, duration_seconds: 0.6}
  - {at_seconds: 6.6, role: zone, index: 0, action: partition, duration_seconds: 0.6}
  - {at_seconds: 10, wait_until_ready: true, role: zone, zone_of: owner, pairs: 1, action: restrict_cpu, duration_seconds: 4}
  - {at_seconds: 16, wait_until_ready: true, role: zone, zone_of: source, pairs: 1, migrate: true,
     phase: prepare, action: kill, duration_seconds: 3}
  - {at_seconds: 21, wait_until_ready: true, role: zone, zone_of: target, pairs: 1, migrate: true,
     phase: snapshot, action: power_loss, duration_seconds: 3}
  - {at_seconds: 26, wait_until_ready: true, role: zone, zone_of: source, pairs: 1, migrate: true,
     phase: catch_up, action: partition, duration_seconds: 3}
  - {at_seconds: 31, wait_until_ready: true, role: zone, zone_of: source, pairs: 1, migrate: true,
     phase: cutover, action: partition_inbound, duration_seconds: 3}
  - {at_seconds: 36, wait_until_ready: true, role: zone, zone_of: target, pairs: 1, migrate: true,
     phase: cutover, after_seal: true, action: partition_outbound, duration_seconds: 3}
  - {at_seconds: 41, wait_until_ready: true, role: zone, zone_of: source, pairs: 1, migrate: true,
     phase: cutover, after_seal: true, action: power_loss, duration_seconds: 3}
  - {at_seconds: 46, wait_until_ready: true, role: zone, zone_of: target, pairs: 1, migrate: true,
     phase: completed, action: pause, duration_seconds: 3}
  - {at_seconds: 51, wait_until_ready: true, role: zone, zone_of: coordinator, pairs: 1, migrate: true,
     phase: cutover, action: kill, duration_seconds: 3}
