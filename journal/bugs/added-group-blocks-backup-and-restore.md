# An added journal group without pairs made backups and restores fail

- **Found by:** two leads of the independent model-run check operator8, confirmed on real processes.
- **Symptom:** After `member add journal`, every `journal backup` failed until the group was started or removed. If the cluster file
  listed a group that was added after the backup, `journal restore` restored group 0 and then exited with 1.
- **Cause:** Both commands required a copy of every group, also of one that stores no log.
- **Fix:** A backup omits an unavailable group that has no pair, in the current catalog and in the one that it has just copied. A restore
  leaves the replicas of such a group empty, and refuses one that has a journal. It checks every manifest before it writes a journal.
- **Test:** `JournalBackupTest.shouldOmitUnavailableGroupOnlyIfItHasNoLogs` and
  `ClusterIdentityIT.shouldBackUpAndRestoreWithAnAddedGroupThatNeverStarted`.
- **Cost:** A backup still waits for each connection attempt to such a group.
