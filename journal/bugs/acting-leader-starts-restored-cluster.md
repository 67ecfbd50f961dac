# An acting leader started owners on restored disks

- **Found by:** reading the code, and then a scripted simulation.
- **Symptom:** A coordinator's machine was suspended before a backup, and resumed after its restore while ZooKeeper had no quorum. A key
  that had been revoked after the backup could log in.
- **Cause:** The coordinator remembered the pairs' owners, so as the acting leader it replaced them. Every entry that it knew was in the
  backup. Only a leader suspends the logins after a restore, so the new owners confirmed the old access lists.
- **Fix:** A restore raises the generation of the journal's disks. Each partition reports the highest generation that it has used while
  a leader confirmed its catalog. An acting leader's order names the highest reported one, and the takeover ignores a promise from newer disks.
- **Rejected:** Requiring a partition that has run since the last leader needs no message field. It would leave every pair without an
  owner if all partitions restart during an outage of ZooKeeper.
- **Test:** `RestoreWithoutLeaderTest`.
