# A rotation on several machines still ended the sink

- **Found by:** independent model-run check of the fix for [a secret rotation](rotation-stops-readers.md).
- **Symptom:** The sink exited when the feeds' machine committed the secret before its own.
- **Cause:** Its key came from the oldest accepted secret. It was also derived only after the leader had answered.
- **Fix:** While a secret is staged, each feed is asked whether it still accepts the old one. After a refusal the staged one is used, which every member then has. Without a leader, the last catalog is used.
- **Options:** Always using the staged secret would stop the sink until the feeds' machines have the file.
- **Test:** `ReaderFailuresIT.shouldContinueWhileOnlyAnotherMachineHasCommittedTheSecret`.
