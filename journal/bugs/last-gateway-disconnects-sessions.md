# The last gateway disconnects sessions that no other can serve

- **Found by:** independent model-run check, protocols2-5
- **Symptom:** With one of two gateways down, an order on a pair without an owner ended its session. With both running it was
  only refused.
- **Cause:** `PeerGateways` took the absence of a majority of gateways for a network split.
- **Fix:** Without that majority, a shard asks its owners to confirm a journal quorum. If one does, this side can trade, and the sessions stay.
  A login that waits for an unreachable registry still ends, because it loses nothing.
- **Test:** `CutOffGatewayTest.shouldKeepSessionsWhileTheOtherGatewayAndAnOwnerAreDown`.
- **Limit:** If half of the gateways are down and no pair can trade, waiting sessions are disconnected; that looks exactly like a minority.
