# A replica that restarted again soon after it had voted stopped the group

- **Found by:** independent model-run reading of the restart mark; reproduced in the simulator.
- **Symptom:** One replica was down. A second one restarted, voted with its sponsor, and restarted again. It then waited for both peers, if it had voted for less than 50 ms,
  or for less than 0.3 s if the first replica's disk hung.
- **Cause:** A process started to vote with a mark without a sponsor, and named one only at its next timer. The requests of a peer with a hung disk also counted as signs of life until its response was overdue.
- **Fix:** A process that has recovered with a sponsor names it in its first mark. For 1 s after the start, only a response of the omitted peer withdraws that mark. The rules for a mark's proof are unchanged.
- **Cost:** An omitted peer that the writers reach, but the restarted replica does not, forms no quorum with that replica for this second.
- **Test:** `TwoReplicaAvailabilityTest.shouldCommitAfterARestartSoonAfterTheFirstCommitOfThePreviousProcess` failed without the fix, with a stopped peer and with a hung disk.
