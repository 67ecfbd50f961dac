# Sessions waited without end for a replaced owner

- **Found by:** a lead from an independent model-run check, reproduced in the simulator.
- **Symptom:** A gateway reached a pair's former owner, but not its successor. A forwarded command got no result, and its session stayed.
- **Cause:** `PeerGateways` examined only pairs without a subscription, and an owner without a journal quorum keeps its subscriptions.
- **Fix:** It also examines a pair whose oldest forwarded entry has waited for 1 s. The sessions that wait are disconnected if another gateway is
  subscribed in a higher epoch, or if the shard is in a minority.
- **Test:** `CutOffGatewayTest.shouldDisconnectASessionThatWaitsForAReplacedOwner` and `shouldDisconnectInAMinorityWhoseOwnersHaveNoQuorum`.
- **Cost:** `ActivePairs` carries epochs.
