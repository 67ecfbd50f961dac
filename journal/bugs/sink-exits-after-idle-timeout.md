# The sink exited after its own idle timeout

- **Found by:** independent model-run check, libraries 4, user 4 and reports 3.
- **Symptom:** A sink that was paused for over 10 s in a transaction exited with 1.
- **Cause:** SQLSTATE 25P03 did not count as transient.
- **Fix:** It does, as do the lock timeout and the server's I/O errors.
- **Test:** `TransientFailureTest`.
