description: >-
  One pair with over 2M resting orders, at a rate that rises by 400,000 commands/s every 2 s. The capacity of a
  partition is the highest step whose p99 in time_series stays under 50 ms.

cluster: {pairs: 1, partitions: 1, spares: 0, gateways: 2}

duration_seconds: 14
warmup_seconds: 4

sessions:
  - {count: 48, pairs_per_session: 1, skew: 0}

flows:
  - pairs: 1
    schedule:
      - {at_seconds: 2, per_second: 600000}
      - {at_seconds: 2, per_second: 1000000}
      - {at_seconds: 4, per_second: 1000000}
      - {at_seconds: 4, per_second: 1400000}
      - {at_seconds: 6, per_second: 1400000}
      - {at_seconds: 6, per_second: 1800000}
      - {at_seconds: 8, per_second: 1800000}
      - {at_seconds: 8, per_second: 2200000}
      - {at_seconds: 10, per_second: 2200000}
      - {at_seconds: 10, per_second: 2600000}
      - {at_seconds: 12, per_second: 2600000}
      - {at_seconds: 12, per_second: 3000000}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: 1, order_count: 2100000}

# Without retries, the steps above the capacity show its goodput.
generator: {max_attempt_count: 1}
