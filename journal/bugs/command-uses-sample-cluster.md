# A command in the wrong directory used the release's sample cluster

- **Found by:** independent model-run check, user 10.
- **Symptom:** `cluster stop` exited with 0 while the venue ran, and `key admin-token` printed another token.
- **Cause:** without a file in the working directory, commands silently used the one beside the script.
- **Fix:** that default is deleted. The error names the missing path, `--cluster` and `BEACON_CLUSTER`.
- **Tests:** `InstalledCommandTest`.
