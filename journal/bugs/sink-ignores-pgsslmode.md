# The sink and the API ignored `PGSSLMODE`

- **Found by:** independent model-run check, a lead of the libraries report.
- **Symptom:** With `PGSSLMODE=verify-full`, the sink sent its password to a server without TLS, which `psql` refused.
- **Cause:** Of libpq's variables, only `PGPASSWORD` was read, and the driver reads none.
- **Fix:** The variables for TLS and channel binding set the driver's properties.
- **Cost:** A process whose environment has a stricter mode than its server supports now fails to connect.
- **Test:** `DatabaseTest.shouldApplyTheTlsVariablesUnlessTheUrlOverridesThem`.
