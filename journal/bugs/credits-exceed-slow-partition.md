# Credits admit more than a slow partition serves in 50 ms

- **Status:** Fixed by the [credit pool](../credit-pool.md) in b7a41893, and for the burst in af325be6.
- **Found by:** a model's [review of replaced tests](../restored-tests.md), and `LivenessCheck`, seed 53116609.
- **Symptom:** Orders wait for over 50 ms instead of being refused.
- **Cause:** An idle pair granted 8,192 credits per shard. A saturated one still got `MIN_PAIR_WORK`, the work of 256 ordinary commands.
- **Test:** `OrderBurstTest.shouldRespondWithinBoundToABurstOnASlowPartition` failed for the first cause.
  `shouldRespondWithinBoundToASustainedOverloadOnASlowPartition` failed for the second, which
  [the seed](../liveness-check.md#an-overload-that-is-not-proven) showed: orders wait for up to 117 ms, and 37 ms on a partition four times as fast.
