# An owner with a slow quorum starved a gateway

- **Status:** Fixed.
- **Found by:** the project's own notes, K3; simulation seed 42004305 at 0aabf4a.
- **Symptom:** An owner could commit only through a slow replica, and its queue (`max_queued_entry_count`) stayed full. Sessions on a
  more distant gateway got neither an ack nor a refusal.
- **Cause:** `Ingress` rejected every batch with `COMMAND_GAP` while the queue was full, and the nearer gateway refilled it first. Even an
  empty batch, which only reports demand, ended the subscription.
- **Fix:** A full queue still takes one batch from each shard that has no unapplied entry, while the partition's share for entries has
  room. A pair's own limit is half of what the others leave, so that room normally exists. Empty batches are always accepted. The
  owner is still not replaced, because it serves.
- **Test:** `SlowLinkTest.shouldServeDistantGatewayWithASlowQuorum`.
- **Cost:** A pair's queue can exceed its limit by 512 entries per shard, within the same memory share.
- **Second cause:** The rejection waited until the shard's entries were applied, but not until their outcomes were published. The shard
  then resent the unpublished ones, which used up to half of its one batch. The test's latency grew for as long as it ran, to between 1.45 and
  2.08 s with eight seeds. With the rejection after the publication it stays at 0.43 s.
