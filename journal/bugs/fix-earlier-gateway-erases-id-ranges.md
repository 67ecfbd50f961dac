# A FIX gateway of 0.4.0 erases the remembered ranges of `ClOrdID`s

- **Status:** Open. The manual now states the limit.
- **Found by:** an independent model-run check of [the fix of forgotten `ClOrdID`s](fix-forgotten-cl-ord-id.md).
- **How it showed:** Before the finalization, a session sent `c1` to `c300` to a new gateway, `c301` to `c600` to one of 0.4.0, and `c1` again to the new one. The order executed again.
  `retained_id_count` was 50, and `checkpoint_entry_count` was 64.
- **Cause:** A checkpoint of 0.4.0 has no ranges, and `decodeState` clears them.
- **Fix:** None was attempted. The ranges could be derived again from the requests in the whole log, at the cost of one full read for each session.
- **Test:** None yet.
