# `zone drain` counted an idle ZooKeeper follower whose disk hung

- **Found by:** independent model-run check of the fix for [the drain that counted a hung replica](zone-drain-counts-hung-replica.md).
- **Symptom:** in a cluster without trading the drain of another zone succeeded, and after that zone's stop no coordinator led.
- **Cause:** the `srvr` probe is a read. A follower leaves the quorum only after it has failed to acknowledge a transaction, and an idle cluster had none.
- **Fix:** the leading coordinator writes an empty value to `ROOT/election` once a second. The write is not a record, because a failed write of a record ends the term.
- **Test:** `HungZooKeeperDiskTest.shouldReportAnIdleFollower`.
- **Cost:** one ZooKeeper transaction per second, as a trading cluster already has.
- **Remaining:** ZooKeeper's own leader commits with its followers' acknowledgements, so it stays ready with a hung disk (`shouldReportTheLeader`).
