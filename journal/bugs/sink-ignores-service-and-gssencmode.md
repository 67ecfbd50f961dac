# The sink connected without the encryption that `PGGSSENCMODE` or `PGSERVICE` required

- **Found by:** independent model-run checks of release 0.5.0.
- **Cause:** The refused variables were a list, and it had been [incomplete before](sink-ignores-libpq-protection.md).
- **Fix:** `ConnectionProtection` applies one pattern to variables and URL parameters, so it also refuses the settings of later libpq releases. It refuses a service, `sslrootcert=system` and the default `root.crl` too.
- **Options:** The driver reads service files, but skips the keys that only libpq has. It also has `gssEncMode`, which was not tested without a Kerberos realm; a URL can still name it.
- **Tests:** `DatabaseTest.shouldRefuseEveryVariableThatCanRequireAProtection` and the three tests after it.
