# An account stream delayed a new pair without `new_pairs_delayed`

- **Found by:** the fix for [a stopped sink](account-stream-waits-for-stopped-sink.md); reproduced on real processes.
- **Symptom:** The only feed of a pair was stopped, and an account traded there for the first time. Its stream had only heartbeats for the two minutes of the test.
- **Cause:** A sink's heartbeat showed that some feed lists the pairs, not that each pair is copied.
- **Fix, in part:** A sink's connection writes no heartbeat while `FeedClient.hasUnservedSubscription`, so the message follows after about 13 s.
- **Cost:** Every stream gets the message, also if its account never uses that pair. `new_pairs_resumed` comes up to 20 s after the feed's return.
- **Tests:** `ReaderFailuresIT.shouldAnnounceThatNewPairsAreDelayedWhileNoFeedServesAPair`.
- **Remaining:** The first 13 s, and a sink that runs but is behind (`shouldNotResumeNewPairsBeforeAStartedSinkHasCopiedThem`). An outcome stream does not name its end, so a sink cannot tell an idle pair from a late one.
  Three ways were considered and not built. The age of an outcome compares two clocks. A request for each pair's end makes each second's work follow the number of pairs.
  A full batch shows only a database that is slower than the feed.
- **Second fix:** The heartbeat now has the time up to which the sink is [complete](../sink-lag.md), which covers both cases.
