# A restarted replica does not vote until it reaches both peers directly

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K1.
- **Symptom:** A journal replica restarts while the network cuts it off from one peer. It does not vote until the cut ends. If the
  owner is cut off from that peer too, its pairs stop trading.
- **Cause:** `Recovery` needs a response from each peer, and only catch-up reads have a relay. A fix must relay recovery too. Waiting
  for a peer that is down is correct: the replica cannot tell whether its own disk is old.
- **Test:** `ReplicaRejoinTest.shouldCommitWithRestartedReplicaThatReachesOnlyOnePeer`, expected to fail. No commit in 10 s, with
  "waiting for journal-2". The entry commits once that one link heals.
