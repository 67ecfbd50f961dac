# A backup trusted an empty learner

- **Found by:** independent model-run check, operator 2.
- **Symptom:** The source of group 1 had lagged, one peer was down, and the other had an empty disk. `journal backup` exited with 0 and lacked most orders.
  `status` did not name the source.
- **Cause:** A learner answers comparisons too, and its empty answer counted as a complete comparison.
- **Fix:** Only a voter's answer counts, for the replica and for the [command's own proof](../backup-proof.md). A peer of release 0.4.0 counts as a voter if its
  last request had a write number.
- **Test:** `BackupCompletenessTest.shouldFailIfTheOnlyPeerIsAnEmptyLearner` and `JournalSimulationTest`.
- **Cost:** The only voter of a group reports reduced redundancy, and the group cannot be backed up until a second replica votes.
