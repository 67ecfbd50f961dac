# A fast clock let a funded pair continue after an accepted loss

- **Found by:** the model-run audit of 0.4.0 (suspected bug 1), and independent model-run check, suspicions 1 and its first three leads.
- **Symptom:** After `accept-loss`, a lost grant applied again if the leader's clock had been ahead at `pair set --funds-check`, or the replicas' at an earlier restore. In the second case
  logins were not suspended either, and a disk with the discarded entries was not refused. Two restores of a backup whose generation was ahead of the clock got the same generation.
- **Cause:** The pair compared the command's time with the history's generation. An acceptance took its generation from the leader's clock, and ignored the disks'.
- **Fix:** Owners write no time in `FUNDS_RULES`. An acceptance exceeds the generation that two voters report, and every generation has random bits ([design](../history-identity.md)).
- **Tests:** `HistoryIdentityTest.shouldStopAPairWhoseLostCheckWasEnabledWithAFastClock`, `shouldStartAHistoryAtALossThatFollowsARestoreWithAFastClock`, and
  `DiscardedHistoryTest.shouldGiveEachRestoreOfABackupAnotherHistoryIfTheClocksAreBehindIt`.
- **Cost:** `accept-loss` waits for two replicas of each affected group.
- **The documented limit was wrong:** A second restore with an earlier clock does stop the pair, because its generation exceeds the backup's.
