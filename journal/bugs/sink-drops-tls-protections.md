# The sink and the API dropped further protections of a libpq URL

- **Found by:** independent model-run check of the connectors.
- **Symptom:** They connected where `psql` refused: with `sslcrl`, `requiressl`, `require` and the default root certificate, or `ssl=true` and `PGSSLMODE=prefer`.
- **Cause:** The driver ignores parameters that it does not know, and prefers `sslmode` to `ssl`.
- **Fix:** A protection that the driver lacks is refused by name. `ssl` suppresses the variable, and the default root certificate is used.
- **Options:** Refusing every unknown parameter would break harmless URLs, such as one with `connect_timeout`.
- **Cost:** A URL or environment with such a protection no longer starts.
- **Test:** `DatabaseTest`.
