# A command with a copy's cluster file changed the original

- **Found by:** independent model-run check of the operator's tools, first check after 0.4.0.
- **Symptom:** A copy had the original's addresses and secret, and its own `cluster_id`. With its file, on a machine that reached the original, `pair delist`, `key revoke`,
  `export` and `journal backup` all acted on the original and exited with 0.
- **Cause:** The commands never compared the coordinator's cluster with their machine's. Exports and backups then linked with the identifier in that coordinator's catalog.
- **Fix:** A coordinator names its cluster in a header, and a command uses only a coordinator of its machine's cluster. For a leader of 0.4.0 it compares the catalog's identifier.
- **Cost:** A machine with a leftover `cluster-id` of another cluster can no longer administer this one. The message names both identifiers.
- **Test:** `AdminTransportTest.shouldSendACommandOnlyToItsOwnCluster`.
