# Returns to a home partition with a slow quorum repeat (open)

- **Found by:** the simulator, seed 52100389 with the liveness check forced and no limit on a replica's delay.
- **Symptom:** the home partition reaches two replicas, of which one takes 60 ms per round. With a handoff timeout of 50 ms, 3 returns in 45 s
  end in `HANDOFF_UNCONFIRMED`, and each stalls the pair for that timeout. No command is lost.
- **Cause:** the policy knows a partition's [ping times](bug-repeated-return-to-slow-home.md), but not how long it would need to commit.
- **Why it is open:** no fix was implemented. Only an attempt shows that the quorum is fast again, and attempts already back off to 640 s. Requiring
  all three replicas for a return would miss two slow ones. A fix needs the target to time a durable write before the seal.
- **Test:** `OwnershipStabilityTest.shouldNotRepeatAReturnToAHomePartitionWithASlowQuorum`, expected to fail.
