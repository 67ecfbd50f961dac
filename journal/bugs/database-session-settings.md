# The sink and the API relied on settings of their database session

- **Found by:** independent model-run checks of release 0.5.0.
- **Symptoms:** Neither started behind PgBouncer. A URL's `options` removed the API's statement timeout, so a table lock used up the database's connections.
- **Cause:** The timeouts were startup options, and the driver prefers every URL parameter to the program's properties. Session settings and named statements would also have failed in transaction mode.
- **Fix:** Each transaction sets its isolation level and timeouts with `SET LOCAL`, and no statement is named. The driver's URL only names the database. Parameters about access become properties, and all others are ignored with a warning.
- **Options:** Refusing the other parameters would stop a deployment that shares one JDBC URL with other programs. A list of harmful parameters would miss those of the next driver.
- **Cost:** One more round trip for each transaction, and each statement is parsed again. An idle sink still sends no batch.
- **Tests:** `ReaderOperationIT.shouldCopyAndServeThroughATransactionPooler`, `shouldEndALockedQueryWhateverTheParametersOfTheUrl` and `DatabaseTest.shouldTakeOnlyTheServerAndTheAccessToItFromTheUrl`.
