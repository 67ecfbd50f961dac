# A replaced leader answered `key list` after a pause

- **Found by:** `LostEntriesIT`; see [flaky tests](../flaky-tests.md) (J27).
- **Symptom:** for 0.2 s after a pause beyond its ZooKeeper session, the old leader listed keys without the latest changes.
- **Cause:** it learned of the session's expiry only after it had reconnected.
- **Fix:** after a pause of a third of the session timeout, `LeadershipCheck` refuses every request that needs the leader until ZooKeeper has accepted a fenced write. Commands retry by themselves.
- **Tests:** `DeposedLeaderReadTest`.
- **Limit:** the check needs a monotonic clock that runs during the pause. A confirmation for each read would need no clock, but would make `pair halt` wait for ZooKeeper's disks.
  `status` is a view that followers serve too, and is not checked.
