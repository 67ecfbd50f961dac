# Running nodes kept the old address of a member that the cluster file had moved

- **Found by:** independent model-run checks, operator3-1 and operator3-2.
- **Symptom:** `status` was ready, but gateways reached neither a moved feed nor a moved partition. A moved coordinator heard no node, and as the
  leader ordered no takeover.
- **Cause:** Each node merged the file from its own start into every committed catalog, and opened its links to the coordinators once.
- **Fix:** A node's file no longer adds or moves another feed, partition or gateway, in a received or a stored catalog. A node also connects to each
  coordinator of a received catalog.
- **Test:** `MovedMemberTest`.
- **Limit:** The file still decides the coordinators in a node's own catalog, because a node must find them after any move. A node that restarts with an
  old file reaches a moved coordinator only after the next catalog change. Until it restarts with the new file, it reports lost entries only to the others.
- **Tests of the limit:** `MovedMemberTest.shouldSendHeartbeatsToAMovedCoordinatorAfterARestartWithTheOldFile` and
  `shouldReportALossToAMovedCoordinator` are expected to fail: the moved coordinator receives no such message in 60 s.
