# A saturated coordinator replaced healthy owners

- **Found by:** the project's own notes, K7.
- **Symptom:** with thousands of pairs, the leader ordered takeovers from partitions that were running.
- **Cause:** two of its own delays counted as a partition's silence. It ignored heartbeats while a ping was unanswered, although the
  response was waiting behind reports that it had not read. And its clock skipped pauses, but ran during a long pass over the
  connections, in which each is read only once.
- **Fix:** `PartitionPings` keeps sending pings, and counts a missing response in the partition's heartbeats. The clock advances by at
  most 100 ms per tick. A tick of 2 s starts the grace period, as a pause does, because the nodes may close their connections.
- **Tests:** `FailoverTest.shouldKeepAnOwnerWhoseReportsAreReadWithAGrowingDelay`, `FailureDetectorTest`, and
  `PeerLivenessTest.shouldNotCountATickThatTheObserversWorkProlongs` for the clock alone, because work takes no simulated time.
- **Real processes:** an idle cluster with 10,000 pairs on 4 partitions had no needless takeover in 60 s, nor in 40 s with all
  coordinators and two busy loops on one core. Release 0.2.0 had none either, so these runs did not reproduce the report.
- **Cost:** a coordinator whose ticks take over 100 ms detects a real silence proportionally later.
