# Orders traded after a short FIX logon without a grace period

- **Found by:** independent model-run check of the clients, against [the fix for answered logons](answered-fix-logon-leaves-grace-period.md).
- **Symptom:** A session in its grace period logged on without one, got the answer and disconnected. Its order filled 0.5 s later in 9 of 10 rounds.
- **Cause:** The answer preceded the replay of the log, the registry and the fences, and the end of the connection abandoned that login.
- **Fix:** Each transaction of the session's log has a flag that a grace period is possible. While it is set, a `Logon` is answered only after its fences, as with `CancelOnDisconnect`.
  A rollback of the log sets the flag. The first version cleared it there, which an independent model-run check of the fix showed with 10 of 10 orders after a restore.
- **Options:** Holding every answer until the fences would make each logon wait for a replay and for every used pair. Finishing the login after the close would leave the time between the answer and the fences.
- **Cost:** The first logon without a grace period, and the first after a restore, waits for the session's pairs.
- **Still open:** The log does not know a grace period of another protocol's login, or one that a gateway of 0.4.0 accepted. The orders then end at that period's deadline.
- **Test:** `FailoverTest.shouldEndAGracePeriodAtALogonThatIsClosedAfterItsAnswer`, and `RolledBackLogTest.shouldEndAGracePeriodAtAResetThatIsClosedAfterItsAnswer`. The two tests of the earlier fix now start the period over another protocol, because only that still gives an early answer.
