# An ordinary restore gave a FIX client no `JOURNAL_LOSS` report

- **Found by:** an independent model-run check, protocols 2.
- **How it showed:** An order that had been reported as cancelled was open again, and a reported one did not exist. No message said so.
- **Cause:** Corrections came from comparing the pair with the session's cursor, and the restore had rolled both back.
- **Fix:** After a change of group 0's history, the session [restates every open order](../fix-histories.md), and ends the list with their number.
- **Test:** `RolledBackLogTest.shouldStayClosedUntilTheClientResetsAndThenRestateItsOrders` and `shouldRepeatARestatementThatADisconnectHasPrevented`.
