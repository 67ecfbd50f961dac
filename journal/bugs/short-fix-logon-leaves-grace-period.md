# Orders traded after a short FIX logon without a grace period

- **Found by:** independent model-run check of the clients, against [the fix for answered logons](answered-fix-logon-leaves-grace-period.md).
- **Symptom:** A session in its grace period logged on without one, got the answer and disconnected. Its order filled 0.5 s later in 9 of 10 rounds.
- **Cause:** The answer preceded the replay of the log, the registry and the fences, and the end of the connection abandoned that login.
- **Fix:** Each transaction of the session's log has a flag that a grace period is possible. While it is set, a `Logon` is answered only after its fences, as with `CancelOnDisconnect`.
  A rollback of the log sets the flag. The first version cleared it there, which an independent model-run check of the fix showed with 10 of 10 orders after a restore.
- **Options:** Holding every answer until the fences would make each logon wait for a replay and for every used pair.
- **Cost:** The first logon without a grace period, and the first after a restore, waits for the session's pairs.
- **Second fix:** The log does not know a grace period of another protocol's login, or one that a gateway of 0.4.0 accepted, so such orders traded until that period's deadline. `DetachedLogin` now finishes the login of an answered `Logon` after its connection has closed.
  If the log was still loading, it starts a login without state, which needs feature level 3. That login has [the registry's position before the answer](closed-fix-logon-ends-later-login.md), so it cannot end a later one. A started login may lack a position, and is replaced in the same way if the registry does not answer within 50 ms.
- **Its cost:** Each `Logon` without `CancelOnDisconnect` asks the registry's owner for its position. A binary or WebSocket login that coincides with a login without state can get a retryable `UNAVAILABLE`.
- **Third fix:** An independent model-run check of FIX logons found two gaps with 30 ms of delay on the gateway's links. The position came from a trailing cursor, so the registry refused the login because of the *earlier* one; it is now the registry's response.
  Below level 3, the started login was closed after 50 ms and had no replacement. An entry that the registry's current command stream has commits in any case, so that login now awaits its outcome, and only the resend is disabled.
- **Still open after a refusal:** The registry refuses the login after the answer if the other login follows the `SendingTime` of a client with a slow clock, or if the gateway got no response within 250 ms and its cursor lacks that login. The period then continues.
  The first case has the same bytes as a delayed `Logon`, and the second looks like a login after the answer, so neither may be accepted. An attempt suspended the answer until the fences whenever the position was not the registry's response.
  The test of the slow clock then passed. But no `Logon` was answered without the registry, which failed five cases of `ShortLogonTest` and `LostLoginTest`, and on a busy venue each logon of a client with a slow clock or a slow TLS handshake would wait for its load. It was not kept.
  The second case is a price of the position: with a link that is cut for 500 ms at a time, 19 of 24 periods continued, and none of 12 before it. `ShortLogonTest.shouldEndARecentGracePeriodOrRefuseTheLogonIfTheClientsClockIsBehind` and `shouldEndAGracePeriodThatStartsDuringAnOutageOfTheRegistryLink` are expected to fail.
- **Still open:** Such a period ends at the fences, so its orders can trade between the answer and the end of the load. The gateway could only learn of the period from the pairs, whose fences need the load. Holding every answer for that
  would let an engine's logon timeout abandon each attempt of a slow load. `ShortLogonTest.shouldEndAnotherProtocolsGracePeriodBeforeTheAnswer` is expected to fail.
- **Test:** `ShortLogonTest`, `FailoverTest.shouldEndAnotherProtocolsGracePeriodAtALogonThatIsClosedAfterItsAnswer`, `FailoverTest.shouldEndAGracePeriodAtALogonThatIsClosedAfterItsAnswer`, and `RolledBackLogTest.shouldEndAGracePeriodAtAResetThatIsClosedAfterItsAnswer`. The two tests of the earlier fix now start the period over another protocol, because only that still gives an early answer.
- **Fourth fix:** [The answer now follows the login](fix-answer-precedes-login.md), which closes both open cases.
