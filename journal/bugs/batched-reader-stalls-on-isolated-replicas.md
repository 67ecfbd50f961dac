# Standbys stopped replaying while the replicas were cut off from each other

- **Found by:** independent model-run check, restore4-4. A regression of the rule that a reader uses an isolated replica only while it hears a second one.
- **Symptom:** 2 s after the cut, the standby of a busy pair stopped: sequence 23,782 against the owner's 163,360 after 32 s.
- **Cause:** Only poll responses count as hearing a replica, and a batched reader without an outstanding request sent no polls.
- **Fix:** Every reader polls while any replica's last response was marked as isolated.
- **Other readers:** A follower's `DocumentLog` is the only other batched reader, and shares the fix. Feeds, FIX logs, `CatalogLogReader`, export, replay
  and archive repair poll on every timer. Backup and catch-up do not use `ReaderChannel`. These were checked by reading the code.
- **Test:** `DiscardedHistoryTest.shouldContinueBatchedReadWhileReplicasHaveNoPeerContact`
- **Cost:** While a replica is isolated, a busy standby sends three polls per 50 ms, as an idle one always does.
