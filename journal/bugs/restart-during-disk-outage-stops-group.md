# A replica's restart stopped its group while a peer's disk was full or hung

- **Found by:** independent model-run check, zones 4.
- **Symptom:** The restarted replica waited for the broken one, and the group committed nothing.
- **Cause:** The broken replica still sent comparison requests, and the writers still reported it as a voter. Both counted as signs of life, so its peers wrote no restart mark.
- **Fix:** A request counts only if the peer owes no response. While it owes one, the writers' reports are ignored, and the peer is down after 30 s, as a silent one is.
  No message has changed, so the broken replica may run release 0.4.0, which notices its outage only at a write. The rules for a mark's proof are unchanged.
- **Tests:** `TwoReplicaAvailabilityTest.shouldCommitAfterARestartWhileAPeersDiskHangs` and `shouldCommitAfterARestartWhileAPeersDiskIsFull`,
  `JournalSimulationTest.shouldCommitAfterRestartsWhileADiskHangsOrIsFull`, and `DiskOutageCheck` in the cluster's simulation. Neither simulation had hung disks before.
- **Limit:** The 30 s start at the first write that fails. A full disk takes writes until its segment ends, and in 1 of 200 seeds that happened during the restart itself.
  This is the [case of a recent silence](../restart-mark.md#cases-without-a-proof), so the simulations permit that stall. If a write fails earlier, they wait 36 s from then, and permit none.
- **Cost:** If the sponsor fails before the disk works again, the group waits for the sponsor, as after a long silence.
