# FIX omitted new fills if the cursor of its first logon was lost

- **Status:** Partly fixed.
- **Found by:** an independent model-run check of [the fix of omitted fills](fix-omits-fill-with-slower-clock.md).
- **How it showed:** A key had a WebSocket bid, and first logged on over FIX after the backup and 400 fills. After a restore of the pair's group, the bid was filled 300 times.
  The session received none of those fills, only a `JOURNAL_LOSS` report with `CumQty` 300. With 250 new fills, all arrived. Release 0.4.0 omits them too.
- **Cause:** From 256 undecided outcomes on, `ReportedOutcomeSearch` reads forward. It then counted every outcome up to the login's cursor as skipped. Only the backward search compared timestamps.
- **Fix:** If the login's cursor is the lost cursor, the forward search compares timestamps too, and `PairRebuild` applies the same bound to the outcomes that arrive later.
  The session has then reported no outcome of that history, so no fill can be repeated. No format changes, and no further read is needed.
- **Test:** `JournalLossTest.shouldReportEveryNewFillIfTheLoginCursorIsLost`.

- **Second fix:** If the session had reported an outcome after that login, the forward search still omitted the fills. Timestamps can decrease, so the login's cursor might have been intact beyond the undecided outcomes.
  The fence's outcome has the largest decrease of the current history. An outcome up to the cursor's sequence whose timestamp exceeds the cursor's by more than that proves the cursor lost, and is reported.
- **Its tests:** `shouldReportABacklogOfNewFillsIfTheLoginCursorAndALaterReportAreLost`. `shouldNotReportSkippedFillsIfTheClockHadSteppedBackBeforeTheLogin` checks the opposite error.

## What remains

A new outcome is still omitted if the pair's clock has gone back by more than the time since the lost cursor. The log has no record of a skipped outcome, so only timestamps distinguish it from a new one.
`shouldReportNewFillsWithASlowerClockIfTheLoginCursorIsLost` is expected to fail.

| Attempt | Result |
|---|---|
| Store the pair's first ambiguous sequence with the login, and report everything from a lower one on | Built and removed. In the simulator, a restore of the pair's group alone also gave the bound 1, as an accepted loss does. That says nothing about where the histories diverge. |
| Report every outcome of a higher epoch than the login's | Not built. A new owner sends adopted outcomes with its own epoch, so it would report skipped fills as new ones. |
| Report the whole chain if the login's cursor is lost | Not built. The client would count each fill again that it had received over another protocol. |
