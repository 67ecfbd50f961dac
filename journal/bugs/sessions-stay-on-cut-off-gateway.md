# Sessions stayed on a gateway that was cut off from an owner

- **Found by:** independent model-run checks, history-2, clients-7, leads-3 and K10.
- **Symptom:** A FIX session got only heartbeats for as long as one link was cut. A Java client stayed too if it received fills or
  refusals. In the minority of a split, a login waited 10 s and an order had no result.
- **Cause:** Only the Java client's progress timeout moved a session. The gateway acted only if no partition at all responded.
- **Fix:** After 1 s without a subscription to a pair, the registry included, a shard asks the other gateways (`PeerGateways`). If
  for another 2 s one of them is subscribed, or the shard reaches neither the owner nor a majority of the gateways, it
  disconnects each session that waits for that pair or is refused on it. A plain timeout was rejected: when a pair is down
  everywhere, the resume would wait for it and lock the session out of its other pairs. The Java client still counts reports as
  progress, because its result can be behind a backlog of them.
- **Test:** `CutOffGatewayTest`.
- **Cost:** Two messages between nodes, and gateways listen at port offset 0.
  The majority rule was [refined later](last-gateway-disconnects-sessions.md).
