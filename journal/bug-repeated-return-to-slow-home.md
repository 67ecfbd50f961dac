# Returns to a slow home partition repeat

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K11.
- **Symptom:** A pair is away from its home partition, which is ready but too slow to confirm a handoff in `handoff_timeout_millis`.
  The policy keeps trying to return the pair, and each attempt stalls it for that timeout.
- **Cause:** `PairHistory.recordAbort` only delays the next attempt. Nothing checks before the seal that the target responds within the
  timeout.
- **Test:** `OwnershipStabilityTest.shouldNotRepeatAReturnToAHomePartitionThatStaysSlow`, expected to fail. 4 take-backs in 45 s, with
  a timeout of 50 ms.
