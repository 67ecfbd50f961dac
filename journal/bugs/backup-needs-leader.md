# `journal backup` needed a leader

- **Found by:** independent model-run check, restore-9.
- **Symptom:** Without ZooKeeper, the cluster traded but could not be backed up.
- **Cause:** The command asked only the leader for the list of journal groups.
- **Fix:** It obtains the catalog as `export` does. `journal accept-loss` does need a leader, which commits the acceptance; the table
  of commands had it in the wrong section.
- **Test:** `JournalOperationsIT.shouldOffloadBackUpAndRestoreWhileTrading` backs up with the coordinator stopped.
