# A second restart during a peer's disk outage stopped the group

- **Found by:** independent model-run check of the fix for [the first restart](restart-during-disk-outage-stops-group.md).
- **Symptom:** One disk had hung for 38 s, and a peer had restarted. The other peer restarted 1.5 s later, and waited for the broken replica.
- **Cause:** During the first downtime, the broken replica created a mark of its own. The withdrawal of that mark raised its write number without a write.
  The running peer took the number for a new batch, withdrew its mark, and started the 30 s again. Simulated restarts took no time, so they did not show it.
- **Fix:** The write number no longer counts: while a response is overdue, only that response ends the outage. A link that carries no response closes after 3 s, and requests then count again.
  Only the receiver has changed, so the broken replica may run release 0.4.0. The rules for a mark's proof are unchanged.
- **Tests:** The two disk cases of `TwoReplicaAvailabilityTest`, `JournalSimulationTest.shouldCommitAfterRestartsWhileADiskHangsOrIsFull` and `DiskOutageCheck` now restart with a downtime.
