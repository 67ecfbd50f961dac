# A FIX session could not log on after a restore or an accepted loss

- **Found by:** independent model-run check, restore-3 and fix-5 A
- **Symptom:** Every logon ended with "cursor is past the session's last outcome". If the chain had grown past the cursor, reports
  were skipped and lost orders stayed open.
- **Cause:** The cursors and orders are in the session's log on group 0, which can be newer than a pair's log, and nothing
  compared them.
- **Fix:** `CursorCheck` detects a cursor beyond the chain, or another outcome at the cursor. `PairRebuild` then replays the
  remaining chain, and the session logs and reports a correction for each order that differs (log format 4).
- **Test:** `JournalLossTest`
- **Cost and limits:** A resume with missed reports also reads the outcome at its cursor, which a feed may have to regenerate. The
  first logon after a loss reads the session's whole chain on that pair. **Still open:** if the new chain ends at exactly the
  sequence of the lost cursor, the loss is not detected (`shouldDetectAnotherOutcomeAtTheCursorIfNoneFollows`, expected to fail).
  Reading that outcome would make every logon depend on a feed for each of its pairs; the fence's outcome would have to identify
  the chain's last outcome instead, which changes the pair's state.
