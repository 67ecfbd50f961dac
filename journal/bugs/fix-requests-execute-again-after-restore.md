# After a restore, a FIX engine executed its old requests again, and missed new fills

- **Found by:** an independent model-run check, protocols 1.
- **How it showed:** QuickFIX/J reconnected by itself. Its refused logons raised the gateway's number until one succeeded. The gateway then requested everything since the backup: a market buy
  that had been reported as cancelled bought 5 at 900. A fill that was sent during the refused logons was never requested.
- **Cause:** The session's log was restored with group 0, and nothing in it named its history.
- **Fix:** [Each transaction names the history](../fix-histories.md). With another one, only a `Logon` with `ResetSeqNumFlag=Y` is accepted. A gateway also discards a cached state of another
  history, which it had noticed only if the log was shorter, and an unknown `ClOrdID` with `PossResend=Y` is no longer executed.
- **Follow-up:** Another model-run check showed that one logon on 0.4.0 made the session forget the rollback. A log of an earlier release now counts as rolled back if its key is older than any restore, which needs no reset.
- **Cost:** 12 bytes per transaction. Every FIX client must reset once after a loss in group 0.
- **Test:** `RolledBackLogTest`.
