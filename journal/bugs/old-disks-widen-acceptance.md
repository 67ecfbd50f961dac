# An earlier acceptance covered a second loss if the owner's clock was behind

- **Found by:** `HistorySimulationTest`, seed 55.
- **Symptom:** After an `accept-loss` in group 0, the owner's clock stepped back, and the group's disks returned to a copy. No loss was reported, and the pairs continued without a reconciliation.
- **Cause:** An acceptance covers entries up to a timestamp, which the leader [lowers](acceptance-covers-later-loss.md) when an owner commits an earlier one. It stored that only in the catalog's
  log, which the old disks rolled back. Its record of a group's newest entry did not follow a slower clock either.
- **Fix:** ZooKeeper has a copy of the lowered bound. Within one log, the higher sequence is the newer entry.
- **Test:** `HistoryIdentityTest.shouldNotCoverASecondLossByTheFirstAcceptanceIfTheOwnersClockIsBehind`.
- **Limit:** If ZooKeeper's data is lost together with those disks, a feed's evidence is still taken as accepted. Only stored outcomes and checkpoints that name their history generation would remove that comparison of clocks.
  `shouldReportThatSecondLossWithoutZooKeepersRecords` shows it, and is expected to fail.
