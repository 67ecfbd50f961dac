# The leader cancels healthy takeovers while the journal is slow

- **Status:** Open; no fix was attempted.
- **Found by:** independent model-run check, core1-3.
- **Symptom:** An owner fails while the round trip from the partitions to the journal exceeds 150 ms. The leader cancels working
  takeovers, so recovery takes up to 5 s. In one run of 19 it took over 45 s.
- **Cause:** `PeerMonitor` reports a group as unreachable after a fixed 150 ms, and `OwnershipReconciler.isTakeoverProgressing` cancels
  at once if another partition is in an earlier phase of its probe.
- **Test:** `SlowLinkTest.shouldOrderOneTakeoverWithASlowJournal`, expected to fail. For 2 of 6 kill times, all 7 other partitions get
  a takeover order. The 45 s livelock was not reproduced.
