# Credits admit more than a slow partition serves in 50 ms

- **Status:** Open. No fix was attempted.
- **Found by:** a model's [review of replaced tests](../restored-tests.md), and `LivenessCheck`, seed 53116609.
- **Symptom:** Orders wait for over 50 ms instead of being refused.
- **Cause:** An idle pair grants 8,192 credits per shard. A saturated one still gets `MIN_PAIR_WORK`, the work of 256 ordinary commands.
- **Test:** `OrderBurstTest.shouldRespondWithinBoundToABurstOnASlowPartition` is expected to fail for the first cause.
  `shouldRespondWithinBoundToASustainedOverloadOnASlowPartition` is expected to fail for the second, which
  [the seed](../liveness-check.md#an-overload-that-is-not-proven) showed: orders wait for up to 117 ms, and 37 ms on a partition four times as fast.
