# After a loss, a slower clock made FIX omit a new fill

- **Status:** Partly fixed. The case under "What remains" is open.
- **Found by:** an independent model-run check of restores, find 3.
- **How it showed:** Group 1 was restored, and the partitions restarted 300 s behind. Another account filled a session's bid before its logon. The session received
  the order's state with `JOURNAL_LOSS`, but no `ExecType` F, and so no `LastPx` or `LastQty`.
- **Cause:** `PairRebuild` counted an outcome as reported if neither its sequence nor its timestamp was above those of the lost cursor.
- **Fix:** An order's filled quantity never decreases within a history. A fill that takes an open order above what the session has reported therefore ends the rebuild, whatever its timestamp.
- **Test:** `JournalLossTest.shouldReportAFillOfANewHistoryWithASlowerClock`.
- **What remains:** The timestamp still decides for every other outcome. With such a clock, a new fill appears only in the correction if the session has its order as closed, or has reported
  at least that filled quantity in the lost history. `JournalLossTest.shouldReportAFillThatReplacesALostFillWithASlowerClock` is expected to fail.
- **Options that were examined and not built:** The epoch does not identify a history: a takeover after a restore can reuse a lost term, and an owner that regenerates a chain sends its current epoch.
  The first ambiguous sequence is 1 after an accepted loss. The history generation would work, but neither the replayed outcomes nor the stored cursor have it, so it needs new link, feed and session log formats.
  The session's log has every reported outcome, so a rebuild could also compare the chain with it, but must then read both at the same rate.
