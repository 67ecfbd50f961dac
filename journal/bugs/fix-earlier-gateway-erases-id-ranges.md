# A FIX gateway of 0.4.0 erases the remembered ranges of `ClOrdID`s

- **Status:** Open. The manual now states the limit.
- **Found by:** an independent model-run check of [the fix of forgotten `ClOrdID`s](fix-forgotten-cl-ord-id.md).
- **How it showed:** Before the finalization, a session sent `c1` to `c300` to a new gateway, `c301` to `c600` to one of 0.4.0, and `c1` again to the new one. The order executed again.
  `retained_id_count` was 50, and `checkpoint_entry_count` was 64.
- **Cause:** A checkpoint of 0.4.0 has no ranges, and `decodeState` clears them.
- **Test:** `ForgottenIdTest.shouldRejectARepeatedClOrdIdOfACounterAfterACheckpointWithoutRanges` is expected to fail. The same case with ranges is the control.

While a gateway of 0.4.0 runs, no fix is possible: it executes such a repeat itself. Afterwards the ranges could be derived from the requests in the log. None of these ways was built:

| Option | Why not |
|---|---|
| Read the whole log at the logon | A rolling upgrade moves every session, and each would accept no cancel until it had read its whole history. Logs are never deleted. |
| Read it in the background | Repeats still execute until the read ends, and every session of the cluster reads all of group 0's archives. |
| Read it when an identifier is below a remembered range | It misses a repeat that directly follows the checkpoint, when there is no range yet. |
| Refuse every identifier below the first remembered range | It refuses new orders of a client with several counters. |
