# A pair setting in the cluster file stopped the start after a restore

- **Found by:** independent model-run check, operator 7.
- **Symptom:** `funds_check` was set after the backup, and copied to the cluster file as advised. `cluster start` reported a conflict and stopped the cluster, so `pair set` could not end it.
- **Cause:** Every conflict with the file counted as a failed start.
- **Fix:** While logins are suspended, a conflict in a pair's settings belongs to the review. `status` names it and the command to repeat until that has run, and the start succeeds.
- **Test:** `RestoreRunbookIT.shouldKeepRunningIfTheFileHasALaterFundsCheck`.
