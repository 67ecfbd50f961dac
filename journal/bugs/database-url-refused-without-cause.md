# A valid database URL was refused without its cause

- **Found by:** independent model-run check, reports 9.
- **Symptom:** A host with an underscore, or a list of hosts, was refused with a description of the form that the URL had.
- **Cause:** `java.net.URI` accepts neither as a server's authority.
- **Fix:** `DatabaseUrl` splits off the credentials, and leaves the hosts to the driver.
- **Test:** `DatabaseTest.shouldKeepThePasswordOutOfTheDriversUrl`.
