# A restore ignored a former address of a replica

- **Found by:** independent model-run check, operator5-2.
- **Symptom:** `restored_journals` named an address that `member replace` had retired before the backup. `journal restore` exited
  with 0, and the cluster did not start.
- **Cause:** A retired address counts as known, so it was neither applied nor refused.
- **Fix:** `journal restore` refuses it, and says that another port of that machine works. Applying it was rejected:
  `restored_journals` stays in the cluster file, so it would undo a later `member replace` at the next start.
- **Failed attempt:** The first version also refused a former port of the replica's current host, which works. `JournalOperationsIT` showed that.
- **Test:** `RestoredMembersTest`.
