# Returns to a home partition with a slow quorum repeat

- **Status:** Fixed for a slow process or link. Open for a slow disk.
- **Found by:** the simulator, seed 52100389 with the liveness check forced and no limit on a replica's delay.
- **Symptom:** the home partition reaches two replicas, of which one takes 60 ms per round or sync. With a handoff timeout of 50 ms, 3 returns in
  45 s end in `HANDOFF_UNCONFIRMED`, and each stalls the pair for that timeout. No command is lost.
- **Cause:** the policy knew a partition's [ping times](repeated-return-to-slow-home.md), but not how long it would need to commit.
- **Fix:** a target that did not confirm a handoff [stays excluded](drain-repeats-handoffs-to-slow-target.md) while its journal probes are slow.
- **What stays open:** a replica answers a probe without a sync, so that fix does not detect a slow disk. It needs a probe that writes, or the
  replica's sync time in the response. Neither was implemented.
- **Tests:** `OwnershipStabilityTest.shouldNotRepeatAReturnToAHomePartitionWithASlowQuorum`.
  `shouldNotRepeatAReturnToAHomePartitionWhoseQuorumHasASlowDisk` is expected to fail.
