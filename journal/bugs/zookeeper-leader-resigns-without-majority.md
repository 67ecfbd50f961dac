# ZooKeeper's leader resigned although a follower had failed, and then never again

- **Found by:** independent model-run check of [the measurement of its links](impaired-zookeeper-leader-stays.md), which caused it.
- **Symptom:** The leader's zone was slow, and a follower was killed. The leader resigned 3 s later and won the next election. After the follower's return, no command worked while the delay lasted.
- **Cause:** The rule for packet loss counted the most followers of the window, to allow for one that reconnects. A member resigns only once in a series.
- **Fix:** The followers must be a majority at the end of the window, and again after the measurement.
- **Test:** `LeaderHealthTest.shouldReportPacketLossOnlyWithClosedSessionsAndAMajorityOfFollowers`. Its case with one follower at the end now expects no resignation.
- **Cost:** With packet loss, the leader waits for a window at whose end no follower is reconnecting.
