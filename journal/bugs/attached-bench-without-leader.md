# `bench --attach` gave no verdict while no coordinator led

- **Found by:** independent model-run check, K29.
- **Symptom:** the command exited without verifying its history if there was no leader when its preload or its load ended.
- **Cause:** listing the earlier migrations, setting the policy and restoring it each ended the run on an error of the admin API.
- **Fix:** a failure to set the policy is a failed event of the report. The other two are warnings, and the last names the command that restores the policy.
- **Test:** `AttachedBenchIT.shouldVerifyRunThatEndsWithoutALeader`.
