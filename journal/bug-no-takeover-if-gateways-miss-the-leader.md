# An owner is not replaced if most gateways reach neither it nor the leader

- **Status:** Open. No fix was attempted.
- **Found by:** a model's review of `Requirements.canTrade`, which counts only gateways that reach every running coordinator. The
  guarantees have no such condition.
- **Symptom:** Two of three gateways are cut off from the owner and from the leader, and reach all other nodes. No takeover follows
  within 30 s, in 3 of 3 simulated seeds, so only the third gateway reaches the pair's owner.
- **Cause:** `ReachabilityMatrix` takes the majority among the gateways that report to the leader. The only one that does reaches the owner.
- **Possible fix:** Relay the gateways' reports through the followers or the partitions.
- **Test:** `PartialCutTest.shouldReplaceAnOwnerIfMostGatewaysReachNeitherItNorTheLeader` is expected to fail.
  `shouldReplaceAnOwnerThatMostGatewaysCannotReach` omits the cut from the leader, and passes. With a fix, remove the condition from `canTrade`.
