# A transfer applied twice in a journal group that the backup lacked

- **Found by:** independent model-run checks, operator 4, funds 1 and recovery 3.
- **Symptom:** A group and a funded pair were added after the backup. After the restore the pair traded without a reconciliation, and a recalled grant applied again.
  Cursors of the discarded history were accepted too, even with a timestamp.
- **Cause:** `journal restore` left the group without its marker, so its generation stayed 0, and its `EPOCH_START` entries recorded no break.
- **Fix:** The command creates an empty, restored journal. The leader gives a new history to a group that the command could not know ([design](../history-identity.md)).
- **Tests:** `EmptyGroupRestoreTest` and `HistoryIdentityTest.shouldStopAFundedPairOfAGroupThatTheBackupLacks`.
- **Note:** A replica without an incarnation number deletes its markers when it initializes itself, so a restored one now skips that step.
