# `zone drain` counted an idle ZooKeeper follower whose disk hung

- **Found by:** independent model-run check of the fix for [the drain that counted a hung replica](zone-drain-counts-hung-replica.md).
- **Symptom:** in a cluster without trading the drain of another zone succeeded, and after that zone's stop no coordinator led.
- **Cause:** the `srvr` probe is a read. A follower leaves the quorum only after it has failed to acknowledge a transaction, and an idle cluster had none.
- **Fix:** the leading coordinator writes an empty value to `ROOT/election` once a second. The write is not a record, because a failed write of a record ends the term.
- **Test:** `HungZooKeeperDiskTest.shouldReportAnIdleFollower`.
- **Cost:** one ZooKeeper transaction per second, as a trading cluster already has.

That fix missed ZooKeeper's own leader.

- **Cause:** the leader commits with its followers' acknowledgements, and never checks its own.
- **Fix:** `ResigningQuorumPeer` closes the followers' connections once a proposal has waited 2 s for the local sync, which is the followers' limit too.
  ZooKeeper then stops serving, and the others elect a leader. With a frozen file system that took 2.2 s, and the member rejoined 3 s after the fault.
- **Tests:** `HungZooKeeperDiskTest.shouldReportTheLeader`, `LeaderHealthTest`.
- **Cost:** a single sync of over 2 s on the leader causes an election of about 0.2 s.
