# An owner with a slow quorum starves a gateway

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K3.
- **Symptom:** An owner can commit only through a slow replica, and its queue (`max_queued_entry_count`) stays full; seen only with a
  small queue. Sessions on a more distant gateway get neither an ack nor a refusal, and the owner is not replaced.
- **Cause:** `Ingress` rejects a batch with `COMMAND_GAP` while the queue is full, and the nearer gateway refills it first. No rule
  replaces an owner that commits slowly.
- **Test:** `SlowLinkTest.shouldServeDistantGatewayWithASlowQuorum`, expected to fail. A command waits for all 8 s, against 64 ms
  without the delay.
