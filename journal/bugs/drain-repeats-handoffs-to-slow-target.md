# A drain repeated handoffs to a slow target

- **Status:** Fixed. A [later fix](repeated-return-with-a-slow-quorum.md) covers slow disks, and checks the whole timeout before the seal.
- **Found by:** `LivenessCheck`, seed 53116014 at cc83a2d3. Its one-way cut was irrelevant.
- **Symptom:** The only target of a drain needed 42 ms per round, and `handoff_timeout_millis` was 50. Each attempt sealed a pair, stalled
  it for that timeout, and ended in `HANDOFF_UNCONFIRMED`.
- **Cause:** Only returns checked the target's speed, and a target's exclusion applied to one pair for a fixed time.
- **Fix:** A partition times its journal probes, and reports a group as `SLOW` for 2 s after a round trip of half the handoff timeout. Its own
  long rounds count too. The policy excludes a target that did not confirm its last handoff, for all pairs, while it reports that.
- **Not chosen:** The same limit before every seal. It is an estimate, so it would also refuse handoffs that work with a distant journal.
- **Test:** `OwnershipStabilityTest.shouldSuspendADrainWhileItsOnlyTargetIsTooSlowForAHandoff`: 10 stalls in 45 s before, at most 1 now.
- **Cost:** Each leader makes one attempt. If the journal is always that distant, one unconfirmed handoff excludes the target until an operator's
  migration to it completes, or the leader changes.
