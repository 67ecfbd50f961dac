# A FIX logon ended another protocol's grace period late or never

- **Found by:** the [earlier fixes](short-fix-logon-leaves-grace-period.md), which left two known issues.
- **Symptom:** Orders traded after the answer to a `Logon` without a grace period: until the log was loaded, or until the deadline if the registry then refused the login.
- **Cause:** The answer preceded the login. Each earlier fix made the login follow more reliably, but a refused one cannot.
- **Fix:** The answer always waits for the registry. If the new generation directly follows the log's, no other protocol has logged in, and the log's flag decides whether it also waits for the fences. Otherwise it does.
  If the log is not loaded within a tick or two, `FencingLogin` fences the pairs without state, so the time to the answer still does not depend on the log. It replaces the login that outlived its connection.
- **Options:** Always starting the login without state would give every failover a second generation, and make it wait for every used pair. Always waiting for the load would let an engine's logon timeout abandon a slow one.
- **Cost:** One commit of the registry before each answer. While the registry is unreachable, no `Logon` is answered; before, it was, and could receive stored messages but not trade. After another login, an unfinished one or a slow load, the same holds while a used pair has no owner.
  The earlier attempt was dropped for this cost. It is accepted now, because an answer that promises a cancellation must not be wrong.
- **Tests:** `ShortLogonTest.shouldEndAnotherProtocolsGracePeriodBeforeTheAnswer`, `shouldEndARecentGracePeriodOrRefuseTheLogonIfTheClientsClockIsBehind` and `shouldAnswerNoLogonThatLeavesAGracePeriodRunningAfterAnOutageOfTheRegistryLink`.
  The tests that logged on without the registry now require that there is no answer.
