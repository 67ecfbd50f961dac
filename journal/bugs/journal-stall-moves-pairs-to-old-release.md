# A stall of the journal's disks moved every pair to a partition of release 0.4.0

- **Found by:** independent model-run check of the fix for [the status without a durable quorum](status-trading-without-durable-quorum.md).
- **Symptom:** during an upgrade, two journal disks stalled for 3 s. All pairs of the upgraded partitions were taken over by the old one, which could not commit either.
- **Cause:** an upgraded partition reported the group as unreachable, and the old one, whose probe is a read, as responsive. The leader took that for a confirmed cut.
- **Fix:** `PeerMonitor` requires a durable quorum only from feature level 3 (`Feature.DURABLE_QUORUM_REPORTS`). A rule in the leader would not cover a leader of release 0.4.0.
- **Test:** `JournalStallReportTest`.
- **Cost:** until the finalization, the status and the takeovers count a replica with a hung disk, as in release 0.4.0. The check of `zone drain` does not depend on the level.
