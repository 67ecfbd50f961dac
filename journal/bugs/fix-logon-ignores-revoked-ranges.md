# A FIX Logon was answered for a key in a revoked range

- **Found by:** a model-run review of the key checks; reproduced in the simulator.
- **Symptom:** After the unregistered keys were revoked, such a key still opened its FIX session, whose layer resends stored reports, until the session core ended it.
- **Cause:** The check of a Logon read only the individually revoked sessions.
- **Fix:** It uses `AccessLists.isRevoked`, as the feeds do.
- **Test:** `OrderEntryTest.shouldRefuseTheLogonOfAKeyInARevokedRange`.
