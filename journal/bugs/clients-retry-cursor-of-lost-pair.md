# After a restore lost a pair, its clients retried forever

- **Found by:** independent model-run check, operator 2 on the fixes for 0.5.0.
- **Symptom:** A pair was added after the backup. After the restore, each resume of the Java and TypeScript clients ended with the retryable `UNKNOWN_PAIR`, so they never reported the discarded history.
- **Cause:** The gateway took every unknown pair of a cursor for a sign of its own outdated catalog.
- **Fix:** `UnknownPairCheck` asks the registry's owner whether the catalog is complete, and then ends the login with `PROTOCOL_ERROR`. The cursor 0 proves no earlier pair, so it is refused in
  that way only if the previous generation predates a restore. WebSocket logins now use the same check, after authentication. FIX is unchanged.
- **Test:** `ResumeTest.shouldRefuseTheCursorOfAnAbsentPairOnceTheRegistrysOwnerConfirmsThat` and the two cases after it; `OrderEntryTest.shouldRefuseTheCursorOfAnAbsentPairPermanently`.
