# A restarted replica did not rejoin the streams of many busy pairs

- **Found by:** independent model-run check, journal-3.
- **Symptom:** With 400 busy pairs and a round trip of 60 ms to its peers, it stayed 6 s behind until the load paused.
- **Cause:** Each probe moved the target of `CatchUp`, and the replica acknowledged only the newest target.
- **Fix:** A copy that has not failed keeps its target when a probe names a later entry of the same epoch. The writer's log holds that
  target, because an epoch has one writer. The replica acknowledges it, and the writer streams from there.
- **Test:** `ReplicaRejoinTest.shouldRejoinStreamsOverSlowPeerLinksUnderLoad`. Without the fix, the kill of a peer 15 s after the
  restart stalls 40 of 40 pairs.
