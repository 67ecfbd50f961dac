# The rolling restart stops at its first step while a book is full

- **Found by:** independent model-run check, memory9-1.
- **Symptom:** `status` exits with 1 while a pair refuses new orders for lack of memory, which ends the runbook's script. More memory needs a restart.
- **Cause:** The runbook did not name the procedure for that case. The exit code is correct, and a drain needs room that a full partition's pairs may not find.
- **Fix:** The runbook names `cluster stop` and `cluster start`, which the same check ran with full books. No code changed, so there is no test.
- **Also seen:** The warm-up of a partition with 128 MiB of direct memory fails, and logs a journal setting as the cause, because it runs three replicas in
  the process. The partition serves. `docs/configuration.md` now gives that requirement.
