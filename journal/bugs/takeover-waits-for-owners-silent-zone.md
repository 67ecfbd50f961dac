# A takeover waits 2 s for a partition that has failed together with the owner

- **Status:** Open. Shown only in the simulator.
- **Found by:** a lead of the independent model-run check of the control fixes.
- **Symptom:** Both partitions and the journal replica of one zone pause, the third zone has no running partition, and its replica pauses for 200 ms.
  An idle pair has a new owner after 2.4 s instead of 0.5 s. A pair with waiting commands and a standby moves after 0.2 s, and a partition in the third zone prevents the wait.
- **Cause:** Late journal probes together with missing heartbeats from another zone make `CommitStalls.hasImpairedLinks` true for the partitions of the leader's zone.
  `OwnerFaults.hasBetterConnectedSuccessor` then waits for the owner's silent neighbor, for up to `takeover_timeout_millis`. Without that call the pair moves after 0.5 s.
- **Possible fix, untried:** Do not wait for a partition in the zone of an owner that is silent too. Under real packet loss, that could move more pairs into the lossy zone.
- **Test:** `LossyZoneTest.shouldMoveAnIdlePairIntoTheLeadersZoneAfterAShortJournalStall`, expected to fail.
