# The sink ignored two protections of libpq

- **Found by:** independent model-run check of the [fix for `PGSSLMODE`](sink-ignores-pgsslmode.md).
- **Symptom:** With `?channel_binding=require`, or with the mode `require` and a root certificate, the sink sent its password to a server that `psql` refused.
- **Cause:** The driver has another name for the first, and verifies nothing in the second.
- **Fix:** The parameter is renamed, and that mode becomes `verify-ca`.
- **Test:** `DatabaseTest.shouldProtectTheConnectionAsLibpqDoes`.
