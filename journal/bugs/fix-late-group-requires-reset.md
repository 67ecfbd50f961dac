# A late journal group made an unused FIX key need a reset

- **Found by:** an independent model-run check of [the fix of incomplete restatements](fix-restatement-omits-imported-pair.md).
- **How it showed:** After a restore and `access confirm`, group 1 started late. QuickFIX/J made the first logon of a key from before the backup, and got `JOURNAL_LOSS retryable=false` also once the group ran.
- **Cause:** The gateway closed the connection and stored nothing. The engine retried with `MsgSeqNum` 2, and only `MsgSeqNum` 1 is exempt from the reset.
- **Fix:** Before it closes such a connection, the gateway commits a transaction with the new history, the numbers 1 and a due restatement. The retry is then an ordinary gap. Every logon with a due restatement waits for the groups.
  Exempting a higher number instead would be unsafe, because a session whose whole log was lost also has no stored message. A refused `ResetSeqNumFlag=Y` stores nothing, because its client may return to its old numbers.
- **Tests:** `ImportedPairTest.shouldAcceptTheRetriedFirstLogonOfAnUnusedKey`, and `shouldStillRequireTheResetOfAUsedKeyAfterARefusedOne` as the control.
- **Limit:** A first `Logon` that is refused before the log is read, for example while logins are suspended, stores nothing. Its retry needs the reset that the manual requires of every key from before the restore.
