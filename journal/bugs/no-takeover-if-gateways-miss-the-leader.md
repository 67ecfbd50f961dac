# An owner was not replaced if most gateways reached neither it nor the leader

- **Found by:** a model's review of `Requirements.canTrade`, which counted only gateways that reach every running coordinator. The
  guarantees have no such condition.
- **Symptom:** Two of three gateways were cut off from the owner and from the leader, and reached all other nodes. No takeover followed
  within 30 s, so only the third gateway reached the pair's owner.
- **Cause:** `ReachabilityMatrix` took the majority among the gateways that report to the leader.
- **Fix:** Each partition reports whose pings it receives. A gateway that only partitions hear counts in the majority, with each partition's
  own observation. If the leader does not hear their partition either, [it resigns](leader-stays-with-gateway-minority.md).
  `canTrade` no longer has the condition.
- **Tests:** `PartialCutTest.shouldReplaceAnOwnerIfMostGatewaysReachNeitherItNorTheLeader` failed without the fix.
  `shouldReplaceAnOwnerIfMostGatewaysReachNeitherItNorAnyCoordinator` and `shouldKeepOwnersWhileGatewaysThatMissTheLeaderStopAndReturn` are new.
- **Cost:** A partition's report has one row for each gateway that it does not hear.
