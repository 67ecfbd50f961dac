# Running nodes kept the old address of a member that the cluster file had moved

- **Found by:** independent model-run checks, operator3-1 and operator3-2.
- **Symptom:** `status` was ready, but gateways reached neither a moved feed nor a moved partition. A moved coordinator heard no node, and as the
  leader ordered no takeover.
- **Cause:** Each node merged the file from its own start into every committed catalog, and opened its links to the coordinators once.
- **Fix:** A node's file no longer adds or moves another feed, partition or gateway, in a received or a stored catalog. A node also connects to each
  coordinator of a received catalog.
- **Test:** `MovedMemberTest`.

## A moved coordinator and an old file

- **Symptom:** A node that restarted with the old file reached a moved coordinator only after the next catalog change, and never reported a loss to it.
- **Cause:** The file decides the coordinators in a node's own catalog, because a node must find them after any move. The stored copy therefore lacked
  the new address, and `LossReporter` used only that catalog.
- **Fix:** Each coordinator announces the addresses in the coordinators' heartbeats on every connection, and both kinds of link follow them.
- **Test:** `MovedCoordinatorTest`. It replaces two cases of `MovedMemberTest`, whose scripted leader announces nothing. It has real coordinators,
  and allows 1 s instead of 60 s.
