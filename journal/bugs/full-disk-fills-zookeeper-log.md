# A ZooKeeper member with a full disk filled its log

- **Found by:** the run that found [the hidden transactions](full-disk-hides-zookeeper-transactions.md).
- **Symptom:** A member that could not write its epoch file tried to join the leader about 40 times a second, and logged each attempt.
- **Cause:** ZooKeeper starts the next election at once after that failure, and an election ends at once while the others have a leader.
- **Fix:** `ResigningQuorumPeer` delays its next vote by 3 s after a failed write of either epoch file, as after one of the transaction log.
- **Cost:** The member rejoins up to 3 s after space is freed. It still logs each attempt.
- **Test:** `HungZooKeeperDiskTest.shouldDelayTheNextElectionAfterAFailedWriteOfAnEpoch`.
