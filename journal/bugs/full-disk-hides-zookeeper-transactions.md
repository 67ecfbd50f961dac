# After a full disk, a ZooKeeper member acknowledged transactions that its next start did not find

- **Found by:** a run that filled a member's disk to check the runbook. The next start logged `Last transaction was partial` long after the space was freed.
- **Symptom:** the member rejoined, but a restart returned it to the time of the fault. One member catches up from its peers. If a majority shared the disk, it could lose records.
- **Cause:** after a failed write, ZooKeeper keeps its stream and appends behind the partial record, where a replay ends.
- **Fix:** `FailStopTransactionLog` writes nothing after a failure. `ResigningQuorumPeer` waits for 3 s and reloads its data from the disk, as at a start, so it continues in a new log file.
  An exit would be as safe, but a member without a supervisor would then need an operator.
- **Test:** `HungZooKeeperDiskTest.shouldKeepTheTransactionsThatFollowAFailedWrite`.
- **Cost:** the member rejoins up to 3 s later. A failed log's file descriptor stays open until a garbage collection.
- **Related:** [a member that cannot write its epoch file](full-disk-fills-zookeeper-log.md).
