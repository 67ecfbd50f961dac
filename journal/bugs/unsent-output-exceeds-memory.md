# Clients that did not read ended a feed or gateway

- **Found by:** a model-run audit of allocations.
- **Symptom:** 8,000 outcome subscribers ended a feed with 512 MiB of direct memory, and market data clients ended its other thread.
  3,000 WebSocket sessions with unread pair lists ended a gateway with 128 MiB.
- **Cause:** The output budgets were independent of the direct memory. They counted bytes, although a full socket retains partly used
  buffers of 64 KiB, and they were enforced only after a read or a round.
- **Fix:** Each budget is limited to a share of the direct memory, and counts those buffers. A quarter above it, a send closes its own
  connection if that has over an equal share.
- **Tests:** `UnsentOutputTest` covers the last two changes. The shares were checked only on real processes, with the three runs above.
- **Cost:** A feed with under 12.5 GiB of direct memory closes slow subscribers earlier. So does a gateway with under 768 MiB per shard.
- **Regression:** A shard's share first assumed four shards, also where fewer were derived from the cores (independent model-run check, control6-2).
  `GatewayRoleTest` covers the share.
- **Not changed:** With under 192 MiB per shard, the transport closes a session without `Disconnect` before `max_session_buffer_bytes` applies. An earlier
  `SLOW_CONSUMER` would only close it sooner: that message follows the unsent output, which the close must free. With 4 GiB and a session limit of 8 MiB, the
  gateway logged `SLOW_CONSUMER` during the same list, and the client received no `Disconnect` either. The protocol says that it can be lost.
