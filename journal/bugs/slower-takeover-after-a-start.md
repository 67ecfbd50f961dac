# A takeover starts later soon after a gateway's start, or after a stall

- **Status:** fixed for a start and for a stall of the event loop. A recent pause of a whole process still lengthens the timeout, by design.
- **Found by:** a model's review of the tests that were loosened before 0.2.0 (restored-tests.md).
- **Symptom:** 3 s after a start, a failed owner's next ack takes 91 ms instead of 50, and an abandoned cutover 180 ms instead of 150.
- **Cause:** the timeout of `PartitionMonitor` starts at 100 ms, rises after each stall that ends by itself, and decays to 20 ms.
- **Attempt:** with a timeout that starts at 20 ms, both tests pass. It was not kept. The simulator has no compilation or page faults,
  which stall a new partition for about 40 ms. The higher start was one of three changes that ended dozens of takeovers in the venue's
  first 2 s (failure-detection.md). Real starts were not measured again with the attempt.
- **Why no rule suffices:** until a stall ends, every node has the same input as for an owner that never continues. A timeout that meets
  the tests therefore replaces each owner with such a stall, while its successor is equally cold. The same holds after an earlier stall
  (bugs/takeover-of-healthy-owner.md).
- **Tests:** `OwnerFailureTest.shouldContinueOnTheStandbySoonAfterTheClusterStarts` and
  `CutoverRecoveryTest.shouldAbandonACutoverSoonAfterTheClusterStarts` failed before the fix.

## The fix

The claim that no rule suffices was wrong: a second thread of the process gives other input during a stall of the event loop. See
[process-probes.md](../process-probes.md). The timeout no longer starts high, and both tests pass.
