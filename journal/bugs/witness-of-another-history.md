# A witness was compared with another history

- **Found by:** independent model-run check, recovery 6 and a lead of that report. The third case was found while reading the code.
- **Symptoms:**
  1. After a restore with release 0.3.0, which keeps the witnesses, the next upgrade reported a loss that had not happened.
  2. Disks of another history passed if they had the witnessed sequence in the same epoch.
  3. A restart without an owner could replace the witnessed entry by an older one of another pair. Old disks that had that one then passed.
- **Causes:** The record named no history. Its timestamp was reported, but never compared. A restart commits each log's last entries again, in any order.
- **Fix:** Version 2 of the record has the group's disk generation, and a disk with a higher one ignores it. The learner reads the entry and compares its timestamp, or
  asks its peers if the entry is in a gap or a damaged file. Entries that the disk had at startup are not recorded.
- **Tests:** `WitnessTest`: `shouldIgnoreAWitnessFromBeforeARestore`, `shouldNotTakeAnotherHistoryWithTheSameEpochsForTheWitnessedOne` and
  `shouldKeepTheNewestEntryThroughARestartThatCommitsOlderOnes`.
- **Limits:** Version 2 needs feature level 3. A record of version 1 that has survived a restore with release 0.3.0 still reports a loss, which `accept-loss` ends.
  If no replica can read the entry, its sequence and epoch decide.
