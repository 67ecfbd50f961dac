# The API hung if the database failed before its first query

- **Found by:** independent model-run check, libraries 7.
- **Symptom:** About 270 of 300 requests had no response within 20 s.
- **Cause:** Each request tried to start the connection pool under a lock, and a failed start takes 1 s.
- **Fix:** The pool starts without a connection.
- **Test:** `ReaderFailuresIT.shouldFailConcurrentRequestsIfTheDatabaseStopsBeforeTheFirstQuery`.
