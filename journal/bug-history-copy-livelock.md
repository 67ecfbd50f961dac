# Journal readers livelock between a slow replica and a fast one that lacks old entries

- **Status:** Open; no fix was attempted.
- **Found by:** independent model-run check, journal-2.
- **Symptom:** A replica returns after missing archived entries, and its round trip to a peer is tens of milliseconds. It does not
  finish copying them, and stays not ready while the delay lasts. If another replica then fails, takeovers can hang.
- **Cause:** `CommittedLogReader.leaveSlowReplica` returns to the replica that has just failed the read. Each switch repeats the
  predecessor entry, which is all that a response holds at the end of an archive file.
- **Test:** `ReplicaRejoinTest.shouldCopyOldEntriesFromSlowPeers`, expected to fail. After 60 s the replica serves 0 of 10,000 entries;
  it serves all if its link to itself is as slow.
