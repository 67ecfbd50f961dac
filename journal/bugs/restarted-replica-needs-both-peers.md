# A restarted replica did not vote until it reached both peers directly

- **Status:** Fixed.
- **Found by:** the project's own notes, K1.
- **Symptom:** A journal replica restarted while the network cut it off from one peer. It did not vote until the cut ended. If the
  owner was cut off from that peer too, its pairs stopped trading.
- **Cause:** `Recovery` needs a response from each peer, and only a voter's catch-up reads had a relay.
- **Fix:** Without a link to a peer, a learner sends its request to one relay per timer tick: the third replica (`ReplicaRelay`) and
  each writer (`PeerRelay`) in turn. A writer without that link passes it to the third replica. The learner then copies entries
  through the relay that answered.
- **Safety:** The peer itself still answers, so a learner still waits for a peer that is down: it cannot tell whether its own disk is
  old. A connection no longer proves that an answer is fresh, so each request has an identifier that starts at random in each
  process, and only its first answer counts. The peer still checks `configurationId`, which excludes a replaced process at the end of
  a relay's outdated link.
- **Tests:** `ReplicaRejoinTest.shouldCommitWithRestartedReplicaThatReachesOnlyOnePeer`, `shouldCopyEntriesThroughARelayBeforeVoting`
  and `shouldNotVoteWhileAPeerIsDown`.
- **Cost:** Three new fields in the protocol between nodes. Finding the one relay that works takes up to 50 ms per writer. Archive
  repair has no relay, so such a replica reports reduced redundancy until the cut ends.
