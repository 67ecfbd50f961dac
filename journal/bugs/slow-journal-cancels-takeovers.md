# The leader cancelled healthy takeovers while the journal was slow

- **Found by:** independent model-run check, core1-3.
- **Symptom:** an owner failed while the round trip from the partitions to the journal exceeded 150 ms. The leader cancelled working
  takeovers, so recovery took up to 5 s. In one run of 19 it took over 45 s.
- **Cause:** `PeerMonitor` reported a group as unreachable after a fixed 150 ms, and `OwnershipReconciler` cancelled at once if another
  partition was in an earlier phase of its probe. A successor that had not reported its takeover yet got no release, and fenced the next.
- **Fix:** the probe's timeout is four times its mean response time, from 150 ms to 2 s. A successor must be cut off for 350 ms while
  others reach the group, twice as long after each reassignment. A replaced successor is always released.
- **Test:** `SlowLinkTest.shouldOrderOneTakeoverWithASlowJournal`. The 45 s livelock was not reproduced, and the release has no test of its own.
- **Cost:** a successor that is really cut off from the journal is replaced 350 ms later.
