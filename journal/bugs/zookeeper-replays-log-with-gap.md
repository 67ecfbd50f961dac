# A ZooKeeper member replayed a log with a gap

- **Found by:** one failure of `CoordinatorServerTest.shouldKeepRecordsWhenPowerLossEmptiesEverySnapshot` on a busy machine.
- **Symptom:** After a restart with empty snapshots, no coordinator became the leader.
- **Cause:** A member that joins after the first transactions receives them in a snapshot, and does not log them. When no
  snapshot was valid, Beacon wrote an empty `snapshot.0`. The member then had its peers' last zxid but a different tree.
  ZooKeeper only logs the digest mismatch, and continues.
- **Evidence:** The unchanged test passed 92 of 92 runs, in one of which a member joined late. With the third member
  started after the first election, 3 of 9 runs failed with the original message, and the members logged digest mismatches.
  The original failure left no log, so its cause is inferred from these runs.
- **Fix:** `InitialSnapshot` replays the log first, and rewrites `snapshot.0` only if the zxids are consecutive and the
  digests match. Otherwise the member does not start, and the operator [empties it](../../docs/runbooks.md#zookeeper-member-does-not-start).
  Emptying it automatically would let it vote without data.
- **A gap at the end of the log** passed those checks, because no later digest reveals it. The member then voted in the newest epoch
  without that epoch's writes. `InitialSnapshot` now also refuses if a snapshot's name has a higher zxid than the log.
  Test: `shouldRefuseToStartWithoutSnapshotIfNoTransactionFollowsTheGap`.
- **Limit:** A gap at the end of an epoch goes undetected if it leaves the tree unchanged, as a session's creation does. No record
  differs then. ZooKeeper holds no copy of the catalog log, so no gap can change a key, a revocation or a pair.
- **Test:** `EmbeddedZooKeeperTest.shouldRefuseToStartWithoutSnapshotIfTransactionLogHasGap`.
