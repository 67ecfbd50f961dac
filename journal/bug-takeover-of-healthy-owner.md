# Scheduling delays cause takeovers of healthy owners

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K8.
- **Symptom:** The operating system delays a partition for over 20 ms, as on a busy or shared machine. Its pairs are taken over and
  later moved back, even if the other partitions have the same delays.
- **Cause:** `PartitionVerdicts` recognizes contention only after stalls of two partitions have ended. Until then a stall looks like a
  failure, and a longer timeout would slow every recovery.
- **Test:** `OwnershipStabilityTest.shouldKeepOwnerWhileAllPartitionsHaveLongSchedulingDelays`, expected to fail. Pauses of 50 ms on
  every partition cause a takeover, and pauses of 10 ms none. The cascades of real runs were not reproduced.
