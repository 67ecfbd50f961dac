# A slow zone with ZooKeeper's leader left no leading coordinator

- **Found by:** independent model-run check, zones 2.
- **Symptom:** with a delay of 0.35 s or more on that zone's links, no command or migration worked for as long as the delay lasted.
- **Cause:** a new session through a follower takes two round trips to ZooKeeper's leader, and the client waits for a third of the 1.5 s session timeout.
  The followers keep a leader up to a round trip of 2 s, and an election chose the same member again.
- **Fix:** the leader resigns if, in a window of 5 s, most commits took over 250 ms, two sessions ended, and its connected followers are a majority.
  It closes their connections, and delays its vote (`ResigningQuorumPeer`, `LeaderHealth`). A network fault can do both, so ZooKeeper's safety is unaffected.
  The ended sessions are the evidence of harm: an ensemble that is slow everywhere, and whose clients have a longer timeout, keeps its leader.
- **Rejected without a trial:** a `syncLimit` below the round trip would drop followers at every slow sync. A longer session timeout would lengthen each failover, and only move the threshold.
- **Tests:** `SlowZooKeeperLeaderTest`, `LeaderHealthTest`.
- **Cost:** the decision takes up to two windows. [A later fix](zookeeper-leaders-resign-in-turn.md) bounds the resignations when every link or disk is slow.
  The fix overrides methods of ZooKeeper's server, so these tests must pass with each new version of it. An external ensemble does not have it.
