# Handoffs to a partition with a slow quorum stall the pair

- **Status:** Fixed, with a later fix for [syncs of over half of the handoff timeout](seal-with-syncs-over-half-the-handoff-timeout.md).
- **Found by:** the simulator, seed 52100389 with the liveness check forced and no limit on a replica's delay, and seed 7112431 of release 0.4.0.
- **Symptom:** the target reaches two replicas, of which one takes 28 to 60 ms per round or sync. With a handoff timeout of 50 ms, up to 3 returns in
  45 s ended in `HANDOFF_UNCONFIRMED`, and each stalled the pair for that timeout. With the default timeout the return completed, and commands then took up to 135 ms instead of 4. No command was lost.
- **Cause:** the policy knew a partition's [ping times](repeated-return-to-slow-home.md), but not how long it would need to commit. The
  [first fix](drain-repeats-handoffs-to-slow-target.md) timed status requests, which include no sync, and acted only after a failed handoff.
- **Fix:** a replica reports the shorter of its last two syncs with each commit probe. A partition estimates an append as a round trip plus that sync, or the commit probe's own
  round trip if that is longer.
  - A target does not report that it is ready while its quorum's estimate reaches the whole handoff timeout, so the source does not seal.
  - From 25 ms on, a partition reports the group as `LATE`. No pair returns to it from an owner that reports no delay.
- **Failed attempt:** without the commit probe's round trip, rounds of 40 ms still caused a handoff. A status request waits for a part of one round, and an append for two.
- **Not chosen:** the limit of 25 ms for surges and drains too. One delayed probe counts for 2 s, and those moves cannot wait.
- **Cost:** 8 bytes in each commit probe. A replica of 0.4.0 reports no sync, so its slow disk is not detected. An idle disk needs up to 4 s to show a change to slow syncs.
- **Tests:** in `OwnershipStabilityTest`, `shouldNotRepeatAReturnToAHomePartitionWhoseQuorumHasASlowDisk`, `shouldNotReturnToAHomePartitionWhoseQuorumIsSlowerThanTheOwners`,
  `shouldNotSealAPairForATargetWhoseQuorumSyncsLongerThanTheHandoffTimeout` and, with the faults of seed 7112431, `shouldNotSealATradingPairForAReturnOverAReplicaWithLongRounds`.
  `shouldResumeADrainWithASlowJournalAfterAnUnconfirmedHandoff` now starts its long delay at the seal, because an earlier one prevents the handoff that it needs.
