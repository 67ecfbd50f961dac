# A restore accepted another cluster's backup

- **Found by:** independent model-run check, operator 6.
- **Symptom:** After the runbook's first step, `journal restore` with another cluster's backup exited with 0 and replaced the machine's `cluster-id`. The other cluster's keys then traded.
- **Cause:** The machine's identifier counted only while a member had data, and the runbook moves all of that away.
- **Fix:** A machine that has an identifier keeps it, and refuses another cluster's backup without `--as-copy`.
- **Cost:** After a `cluster start` by mistake on a new machine, the restore needs the backup's `cluster_id` in the file. The message says so.
- **Test:** `RestoredIdentityTest.shouldRefuseAnotherClustersBackupOnAMachineThatWasUsed`.
