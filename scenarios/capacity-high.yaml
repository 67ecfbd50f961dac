description: The capacity scenario with higher steps, from 2,000,000 to 4,400,000 commands/s.

cluster: {pairs: 1, partitions: 1, spares: 0, gateways: 2}

duration_seconds: 16
warmup_seconds: 4

sessions:
  - {count: 48, pairs_per_session: 1, skew: 0}

flows:
  - pairs: 1
    schedule:
      - {at_seconds: 2, per_second: 1400000}
      - {at_seconds: 2, per_second: 2000000}
      - {at_seconds: 4, per_second: 2000000}
      - {at_seconds: 4, per_second: 2400000}
      - {at_seconds: 6, per_second: 2400000}
      - {at_seconds: 6, per_second: 2800000}
      - {at_seconds: 8, per_second: 2800000}
      - {at_seconds: 8, per_second: 3200000}
      - {at_seconds: 10, per_second: 3200000}
      - {at_seconds: 10, per_second: 3600000}
      - {at_seconds: 12, per_second: 3600000}
      - {at_seconds: 12, per_second: 4000000}
      - {at_seconds: 14, per_second: 4000000}
      - {at_seconds: 14, per_second: 4400000}
      - {at_seconds: 16, per_second: 4400000}
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: 1, order_count: 2100000}

# Without retries, the steps above the capacity show its goodput.
generator: {max_attempt_count: 1}
