description: >-
  One pair with over 2M resting orders at 1.5 times a partition's capacity for 4 s, with nowhere to move. Clients retry
  each refusal up to 3 times. time_series shows the goodput, the refusals, the cancels and the return to baseline.

cluster: {pairs: 1, partitions: 1, spares: 0, gateways: 2}

duration_seconds: 12
warmup_seconds: 4

sessions:
  - {count: 48, pairs_per_session: 1, skew: 0.3}

flows:
  - pairs: 1
    per_second: 600000
    prices: {mid: 1000000, oscillation_amplitude: 3, oscillation_period_seconds: 10}

preloads:
  - {pairs: 1, order_count: 2100000}

surges:
  - {pairs: 1, at_seconds: 2, ramp_seconds: 0.1, hold_seconds: 4, decline_seconds: 0.1, per_second: 2100000}

# With more attempts or fewer threads, the retries saturate the generator before the cluster.
generator: {max_attempt_count: 4, thread_count: 12}
