description: >-
  Pulses of 300 ms, each higher than the last, up to 800,000 commands/s, on 2M orders at only 20 prices. Half of the
  commands cancel old orders. The policy moves the pair, and an operator moves it again at the start of the last pulse.

cluster: {pairs: 20, partitions: 2, spares: 2, gateways: 2}
duration_seconds: 6
warmup_seconds: 3

sessions:
  - {count: 300, pairs_per_session: 4, skew: 0.3}
flows:
  - {pairs: all, per_second: 3000}
  - pairs: 1
    per_second: 3000
    mix: {limit: 49, cancel: 50, immediate_or_cancel: 1}
    recent_target_fraction: 0
    prices: {passive_offset: {min: 1, max: 10}}
preloads:
  - {pairs: all, order_count: 5000}
  - {pairs: 1, order_count: 2000000}
surges:
  - {pairs: 1, at_seconds: 1, ramp_seconds: 0.02, hold_seconds: 0.3, decline_seconds: 0.02, per_second: 200000}
  - {pairs: 1, at_seconds: 2, ramp_seconds: 0.02, hold_seconds: 0.3, decline_seconds: 0.02, per_second: 400000}
  - {pairs: 1, at_seconds: 3, ramp_seconds: 0.02, hold_seconds: 0.3, decline_seconds: 0.02, per_second: 600000}
  - {pairs: 1, at_seconds: 4, ramp_seconds: 0.02, hold_seconds: 0.3, decline_seconds: 0.02, per_second: 800000}
events:
  - {at_seconds: 4.02, action: migrate, pairs: 1}
