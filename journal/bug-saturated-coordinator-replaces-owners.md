# A saturated coordinator replaced healthy owners

- **Found by:** the project's own notes, K7.
- **Symptom:** with thousands of pairs, the leader ordered takeovers from partitions that were running.
- **Cause:** two of its own delays counted as a partition's silence. It ignored heartbeats while a ping was unanswered, although the
  response was waiting behind reports that it had not read. And its clock skipped pauses, but ran during a long pass over the
  connections, in which each is read only once.
- **Fix:** `PartitionPings` keeps sending pings, and counts a missing response in the partition's heartbeats. The clock advances by at
  most 100 ms per tick.
- **Tests:** `FailoverTest.shouldKeepAnOwnerWhoseReportsAreReadWithAGrowingDelay`, and
  `PeerLivenessTest.shouldNotCountATickThatTheObserversWorkProlongs` for the clock alone, because work takes no simulated time.
- **Cost:** a coordinator whose ticks take over 100 ms detects a real silence proportionally later.
