# A failed node did not exit while its standard error was blocked

- **Found by:** a model's reading of the code.
- **Symptom:** The process kept its directory's lock, and no supervisor restarted it.
- **Cause:** The failure was printed synchronously before the exit.
- **Fix:** A failed node halts after 3 s at the latest.
- **Test:** `FailedNodeExitTest`.
