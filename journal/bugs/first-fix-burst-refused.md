# The first FIX session after a gateway's start had most of its orders refused

- **Found by:** a model-run review that sent 20 orders to each of 200 pairs on a busy machine.
- **Symptom:** 37 to 72% of the first session's orders got `PAIR_UNAVAILABLE` in three runs of 0.5.0, also 3 s after the logon. The second session's never did.
- **Wrong guess:** Cold code parses the burst for so long that the shard's commit evidence expires. Counting the expiries by their cause showed that in 45 of 763.
- **Cause:** A FIX thread's shard subscribes to a pair at its first order. The owner rejects a first subscription until the journal has [confirmed its epoch](repeated-gateway-identifier.md). Waiting orders were spared only until the first
  rejection, so they expired whenever that check and its retries took over 25 ms. Every shard but a gateway's first had this, for any protocol.
- **Fix:** Orders wait through the rejections of a connected owner that can commit, for 125 runs of the 2 ms expiry timer. That wait no longer counts as an overload afterwards. This alone left no refusal in three runs.
- **Second change:** A FIX connection processes 64 messages in one round, which addresses the other 45. Its own gain was not measured on real processes.
- **Cost:** A first order on a pair whose connected owner keeps rejecting is refused after at least 250 ms instead of 25.
- **Tests:** `FirstBurstTest`.
