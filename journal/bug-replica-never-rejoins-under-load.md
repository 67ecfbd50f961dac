# A restarted replica does not rejoin the streams of many busy pairs

- **Status:** Open; no fix was attempted.
- **Found by:** independent model-run check, journal-3.
- **Symptom:** A replica restarts while many pairs trade steadily, and its round trip to the peers is tens of milliseconds. It stays
  behind until the load pauses. If another replica fails meanwhile, those pairs stall for up to seconds.
- **Cause:** Each probe moves the target of `CatchUp`, and the replica acknowledges only the newest target.
- **Test:** `ReplicaRejoinTest.shouldRejoinStreamsOverSlowPeerLinksUnderLoad`, expected to fail. 15 s after the restart, the kill of a
  peer stalls 40 of 40 pairs; none if the load paused.
