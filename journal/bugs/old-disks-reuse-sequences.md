# Old copies of all journal disks went undetected while the feeds were down

- **Found by:** the project's own notes (K12), reproduced by an independent model-run check, leads-8.
- **Symptom:** A pair reused published sequences, although ZooKeeper had kept its disk.
- **Cause:** The coordinators kept the reported entries only in memory.
- **Fix:** The leader stores each group's newest reported entry in ZooKeeper once a second, and looks it up at a start. The stored epochs
  would not do: they show only a loss that includes a takeover or a migration. A replica that knows it was restored
  also refuses `declare-lost` without `--accept-data-loss`.
- **Test:** `OldDiskAppendTest.shouldAppendToNoLogOfGroupUntilNewerDisksReturn`, with `ZOOKEEPER`, and `DiscardedHistoryTest.shouldRequireConsentToDeclareLostOnRestoredDisk`.
- **Changed tests:** three cases of `LostEntriesTest` and `SimulationTest.shouldReportViolationWhenAllJournalDisksAreLost` need a loss that goes
  undetected at first. They now also remove this record, and no other; their assertions are the same.
- **Limit:** without any newer data, in ZooKeeper, a feed, a checkpoint or a running node, old disks cannot be told from current ones.
