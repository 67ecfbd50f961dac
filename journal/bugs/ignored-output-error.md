# A command exits with 0 after its output failed

- **Found by:** independent model-run check, public-5.
- **Symptom:** `key create 1 > /dev/full` exited with 0, and left a valid key that nobody had received.
- **Cause:** `PrintWriter` hides write errors, and only `export` asked for them.
- **Fix:** Every command checks its output when it ends. `key create` also names the session to revoke.
- **Test:** `MainTest.shouldFailIfTheOutputCannotBeWritten`.
