# After a restore, a FIX `OrderID` or `ExecID` named two things

- **Found by:** the project's own journal ([cursors](../cursor-history.md)), and listed as J21 by an independent model-run check.
- **How it showed:** A new fill had the `ExecID` of a lost one, so a client that drops duplicates by `ExecID` ignored it. New orders had the `OrderID`s of lost ones.
- **Cause:** Both are sequences of the pair, which a new history reuses. The identifiers of rejections and corrections came from counters in the session's log, which is rolled back too.
- **Fix:** An identifier that a discarded history may have used [has a suffix](../fix-histories.md#identifiers). For `OrderID`s that needs feature level 3.
- **Limit:** An order of another protocol gets no suffix unless the session stores it from its ack. The other protocols' `orderId`s are numbers, and are still reused.
- **Test:** `RolledBackLogTest.shouldNotReuseTheIdentifiersOfLostReports` and `shouldKeepEachOrderIdWithAndWithoutACheckpoint`.
