# A restore with a reordered `journals` list gave machines each other's replica

- **Found by:** independent model-run check, recovery 5.
- **Symptom:** `journal restore` exited with 0 on every machine, and the cluster did not start.
- **Cause:** Without a copy of the catalog, a replica's position in the cluster file decides its name. The restore checked only that each address was known.
- **Fix:** The restore refuses another order than that of the backup's catalog, and prints that order. Restoring under the stored names would not suffice, because the replicas start from the file too.
- **Test:** `RestoredMembersTest.shouldRefuseAnotherOrderOfTheReplicas`.
