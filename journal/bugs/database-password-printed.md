# The sink and the API printed the database's password

- **Found by:** independent model-run checks, libraries 10 and reports 6.
- **Symptom:** For a URL that the driver could not parse, the error and the driver's log had the whole URL.
- **Cause:** A `password` parameter, and the credentials of a JDBC URL, stayed in the URL that the driver received.
- **Fix:** `DatabaseUrl` moves them into properties, and refuses an invalid URL with a message that has no part of it.
- **Test:** `DatabaseTest`.
