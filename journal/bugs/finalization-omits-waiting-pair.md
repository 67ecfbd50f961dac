# `upgrade finalize` did not add a pair that waited for it

- **Found by:** independent model-run check, operator 9.
- **Symptom:** the pair stayed missing, and `status` still asked for the finalization.
- **Cause:** the cluster file was applied once per term.
- **Fix:** the finalization applies the file again if it had conflicts.
- **Tests:** `ClusterFileTimingTest.shouldAddAPairThatWaitedForTheFinalization`.
