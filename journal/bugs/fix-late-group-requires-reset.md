# A late journal group makes an unused FIX key need a reset

- **Status:** Open. The manual now states the limit.
- **Found by:** an independent model-run check of [the fix of incomplete restatements](fix-restatement-omits-imported-pair.md).
- **How it showed:** After a restore and `access confirm`, group 1 started late. QuickFIX/J made the first logon of a key from before the backup, and got `JOURNAL_LOSS retryable=false` also once the group ran.
- **Cause:** `HistoryCheck.pollResult` calls `requireReportedGroups`, which closes the connection. The engine retries with `MsgSeqNum` 2, and only `MsgSeqNum` 1 is exempt from the reset.
- **Fix:** None was attempted. Exempting a higher number is unsafe, because a session whose whole log was lost also has no stored message.
- **Test:** `ImportedPairTest.shouldAcceptTheRetriedFirstLogonOfAnUnusedKey` is expected to fail.
