# FIX omitted new fills if the cursor of its first logon was lost

- **Status:** Partly fixed.
- **Found by:** an independent model-run check of [the fix of omitted fills](fix-omits-fill-with-slower-clock.md).
- **How it showed:** A key had a WebSocket bid, and first logged on over FIX after the backup and 400 fills. After a restore of the pair's group, the bid was filled 300 times.
  The session received none of those fills, only a `JOURNAL_LOSS` report with `CumQty` 300. With 250 new fills, all arrived. Release 0.4.0 omits them too.
- **Cause:** From 256 undecided outcomes on, `ReportedOutcomeSearch` reads forward. It then counted every outcome up to the login's cursor as skipped. Only the backward search compared timestamps.
- **Fix:** If the login's cursor is the lost cursor, the forward search compares timestamps too, and `PairRebuild` applies the same bound to the outcomes that arrive later.
  The session has then reported no outcome of that history, so no fill can be repeated. No format changes, and no further read is needed.
- **Test:** `JournalLossTest.shouldReportEveryNewFillIfTheLoginCursorIsLost`.

Two cases remain, each with a test in `JournalLossTest` that is expected to fail:

| Case | Why it remains | Test |
|---|---|---|
| The session has reported an outcome after that login, and the search reads forward | Timestamps can decrease within a history. The login's cursor may thus be intact beyond the undecided outcomes, and a decision by timestamps would repeat the fills that follow it. Keeping the outcomes until that cursor would decide it, but has no memory bound. That was not built. | `shouldReportABacklogOfNewFillsIfTheLoginCursorAndALaterReportAreLost` |
| The pair's clock is slower after the loss | The log has no record of a skipped outcome, so only timestamps distinguish it from a new one. | `shouldReportNewFillsWithASlowerClockIfTheLoginCursorIsLost` |
