# The sink exited during a failover to a hot standby

- **Found by:** independent model-run check, libraries 5, user 3 and reports 2.
- **Symptom:** It reached the standby before its promotion, and exited with `cannot execute INSERT in a read-only transaction`.
- **Cause:** SQLSTATE 25006 did not count as transient, and the sink took the first host that answered.
- **Fix:** It connects only to a primary, and retries after 25006. The API may still use a standby.
- **Test:** `TransientFailureTest`, which covers only the state.
