# An earlier acceptance covered a second loss if the owner's clock was behind

- **Found by:** `HistorySimulationTest`, seed 55.
- **Symptom:** After an `accept-loss` in group 0, the owner's clock stepped back, and the group's disks returned to a copy. No loss was reported, and the pairs continued without a reconciliation.
- **Cause:** An acceptance covers entries up to a timestamp, which the leader [lowers](acceptance-covers-later-loss.md) when an owner commits an earlier one. It stored that only in the catalog's
  log, which the old disks rolled back. Its record of a group's newest entry did not follow a slower clock either.
- **Fix:** ZooKeeper has a copy of the lowered bound. Within one log, the higher sequence is the newer entry.
- **Test:** `HistoryIdentityTest.shouldNotCoverASecondLossByTheFirstAcceptanceIfTheOwnersClockIsBehind`.
- **Second fix:** If ZooKeeper's data was lost together with those disks, nothing noticed the loss. Lowering the bound now also gives the catalog a new version, so any member's `.catalog` reveals the old disks.
  Every group then gets a new history, and logins are suspended (`shouldStartAHistoryAtThatSecondLossIfACopyOfTheCatalogSurvives`).
- **Limit:** That case is reported as a restore, and a feed discards its evidence without an `accept-loss`. If no copy survives, nothing is reported. Only stored outcomes and checkpoints that name their history generation would remove that comparison of clocks.
  `shouldReportThatSecondLossWithoutZooKeepersRecords` shows it, and is expected to fail.
