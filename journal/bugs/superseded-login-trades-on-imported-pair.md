# A superseded login trades on an imported pair

**Found by:** reading `AddedPairGate`, then a test.

**How it showed:** After a restore had added pair 10,001, an import added pair 3. A gateway that was cut off from the registry forwarded a superseded login's order to it.

**Cause:** The gate took a pair as known to the registry's owner if its identifier was at most that owner's highest. Identifiers ascend only without imports.

**Fix:** A confirmation counts only for the pairs that had an owner before it was requested. The registry's owner knows each of those.

**Test:** `AddedPairGateTest.shouldKeepASupersededLoginFromAnImportedPairWithALowerId`.
