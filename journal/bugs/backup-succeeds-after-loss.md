# A backup succeeded while the leader reported lost entries

- **Found by:** independent model-run check of the operator's tools.
- **Symptom:** All disks of a group had returned to snapshots, and `status` reported the loss. `journal backup` exited with 0, and its restore had 10 of 20 orders.
- **Cause:** Replicas on old disks agree with each other, and the command asked nobody else.
- **Fix:** The command makes an [export's check](../export-completeness.md) before the copy, and again before it replaces the manifests.
- **Test:** `LostEntriesIT.shouldStopPairUntilLossIsAcceptedAndThenServeOnlyTheRestoredHistory`.
- **Cost:** While no pair of a group is available under a leader, a backup needs an answer from every running feed, and fails if that group was ever restored.
