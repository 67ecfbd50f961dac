# The sink needed `CREATE` on the database although its schema existed

- **Found by:** independent model-run checks of release 0.5.0.
- **Cause:** PostgreSQL checks the privilege before `IF NOT EXISTS`, for a schema and for a table.
- **Fix:** The sink looks both up first. Between migrations it then needs only the privileges on rows.
- **Test:** `ReaderOperationIT.shouldNeedOnlyThePrivilegesOfTheExistingObjects`.
