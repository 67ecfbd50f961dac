# An idle session got no fills while its gateway was cut off from the owner

- **Found by:** independent model-run checks, core5-3, core5-4 and protocols5-2.
- **Symptom:** A maker that sent only heartbeats stayed connected for the whole cut, and did not learn that its order had traded. On a gateway that
  still reached a replaced owner, it also did not learn that cancel-on-disconnect had applied.
- **Cause:** The gateway [ended only sessions with a waiting command](sessions-stay-on-cut-off-gateway.md), and only such a command made it check for a replaced owner.
- **Fix:** It ends the sessions that [may have an order on the pair](cut-locks-out-idle-session.md). While any partition has no link, it also asks the other gateways about pairs without outcomes.
- **Test:** `CutOffGatewayTest.shouldDeliverAnIdleMakersFillThroughAnotherGateway`, `shouldDisconnectAnIdleMakerOnAReplacedOwner` and
  `shouldKeepAnIdleMakerWhileAPartitionIsDown`.
- **Changed test:** `shouldDisconnectOnlyTheSessionThatWaitsForTheUnreachableOwner` required a session with a resting order on the unreachable pair to stay,
  which is this bug. That session's order is now on the other pair.
- **Cost:** Such a session needs another gateway for its other pairs too. While a partition is down, each shard asks each other gateway twice a second.
