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
  first logon after a loss reads the session's whole chain on that pair.
- **A chain that ends at the lost cursor:** reading that outcome would make every logon depend on a feed for each of its pairs. In rules version 3 the
  fence's outcome has the timestamp of the chain's last outcome instead (`shouldDetectAnotherOutcomeAtTheCursorIfNoneFollows`). That costs one more
  store per outcome, to a cache line that is already written; it was not measured.
