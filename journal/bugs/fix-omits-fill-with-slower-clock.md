# After a loss, a slower clock made FIX omit a new fill

- **Found by:** an independent model-run check of restores, find 3.
- **How it showed:** Group 1 was restored, and the partitions restarted 300 s behind. Another account filled a session's bid before its logon. The session received
  the order's state with `JOURNAL_LOSS`, but no `ExecType` F, and so no `LastPx` or `LastQty`.
- **Cause:** `PairRebuild` counted an outcome as reported if neither its sequence nor its timestamp was above those of the lost cursor.
- **First fix, which was partial:** An order's filled quantity never decreases within a history, so a fill above what the session has reported is new. The timestamp still decided if the
  session had the order as closed, or had reported at least that quantity.
- **Fix:** An outcome counts as reported only on positive evidence. The ack of a command that the session has resolved is such evidence, for itself and all earlier outcomes. The outcomes after the last
  such ack wait until `ReportedOutcomeSearch` has looked for their sequences and timestamps in the session's log, which has every reported outcome. Those that it lacks are reported. No format changes, so the fix
  applies to the logs of every release, and before `upgrade finalize`.
- **A second symptom:** The first version kept "a timestamp above the lost cursor's is new" as a shortcut. Timestamps can decrease within a history, though. After a second loss it therefore took an order's ack for a new
  outcome, and reported the resting order as cancelled. The earlier code had the same rule.
- **Tests:** `JournalLossTest.shouldReportAFillThatReplacesALostFillWithASlowerClock`, `shouldReportExactlyTheFillsOfTheNewHistoryWithASlowerClock` and `shouldNotTakeAFillOfAnEarlierLostHistoryForAReportedOne`.
- **Cost:** The first logon after a loss reads the session's log backward to the last common outcome, once for each pair whose chain does not end with an ack there. A pair with 256 reports in a row without an ack also
  reads the log forward from its start, which bounds the memory.
- **Limit:** The outcomes before the session's first logon on a pair are not in its log, and are not reported. If a loss reaches back into them, a new outcome among those sequences is recognized only by its timestamp or filled quantity.
  That [still omits fills](fix-omits-fills-after-lost-login-cursor.md) in two cases.
- **Options that were examined and not built:** The epoch does not identify a history: a takeover after a restore can reuse a lost term, and an owner that regenerates a chain sends its current epoch.
  The first ambiguous sequence is 1 after an accepted loss. The history generation needs new link, feed and session log formats, and changes too late if a loss is noticed after a takeover.
  Samples of the log with a repeated replay need a second login, whose end triggers cancel-on-disconnect.
