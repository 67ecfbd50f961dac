# A closed login's orders traded for 1 s after its gateway lost its cursor

- **Found by:** independent model-run check of the operator's tools.
- **Symptom:** A login with cancel-on-disconnect ended during an outage. After `journal accept-loss`, its order had 16 fills in 1.06 s, although its gateway was connected.
- **Cause:** A shard that loses its cursor, or skips a gap, drops its window with the `SESSION_END` entries, and subscribes without a cursor. The owner journaled `GATEWAY_LOST` for it only after `gateway_loss_millis`.
- **Fix:** A subscription without a cursor proves that the shard's logins on the pair have ended, so the owner journals `GATEWAY_LOST` at once. After a restore or an accepted loss, another gateway's order could
  precede that subscription, and the shard may no longer exist. So the first epoch of a history journals it for every gateway with such logins before it admits a command.
- **Cost:** A restore or an accepted loss ends the cancel-on-disconnect logins on each pair of the group, also on a pair that has lost no entry.
- **Later bugs:** [The first epoch could end before those entries](closed-login-trades-after-first-owner-fails.md), and they [started a new grace period](accepted-loss-restarts-grace-period.md).
- **Test:** `TradesAfterAcceptedLossTest.shouldApplyCancelOnDisconnectWithTheFirstEntriesOfANewHistory` and `StaleNodeTest.shouldCancelOnDisconnectWithoutATimeoutWhenAShardSubscribesWithoutACursor`.
