# FIX executed a repeated order whose `ClOrdID` it had forgotten

- **Status:** Fixed for consecutive counters. Open for other identifiers.
- **Found by:** the project's own documents, and listed as J23 by an independent model-run check.
- **How it showed:** A client repeated a `ClOrdID` after more than `retained_id_count` others, without `PossResend`. The order executed again.
- **Cause:** A session keeps 8 bytes for each identifier, so it must forget the oldest.
- **Fix:** `UsedIdRanges` keeps up to 32 exact ranges of identifiers that end with consecutive decimal numbers. A range has a constant size, and never contains an unused identifier.
  It is derived from the logged requests, and ends the checkpoint, where release 0.4.0 skips it.
- **Tests:** `ForgottenIdTest.shouldRejectARepeatedClOrdIdOfACounterAtAnyAge` and `UsedIdRangesTest`.
- **Cost:** Up to 5 KiB for each session. A client that restarts its counter with the same prefix now gets `DUPLICATE_CL_ORD_ID` at any age.
- **What remains:** Random identifiers, counters with many gaps, and identifiers from before the last checkpoint of an earlier release are still forgotten.
  `ForgottenIdTest.shouldNotExecuteARepeatedOrderWhoseClOrdIdIsForgotten` is expected to fail. A set of n random identifiers cannot be told from all others with memory that
  grows more slowly than n, so a complete fix must read the disk for every new order.

None of these was built:

| Option | Why not |
|---|---|
| A Bloom filter of a fixed size | It fills up, and then refuses every order, or reads the whole log for it. |
| Sorted runs of fingerprints in the session's log | It is exact. Each order then waits for one journal read per run before the next message is parsed, and the runs need merges that survive a failover. |
| Refuse every identifier below the highest forgotten one | It refuses new identifiers of a client with random numbers or two counters. |
| Refuse an unknown identifier with an old `TransactTime` | At 10,000 orders/s, a client clock that steps back by 1 s gets valid orders refused. A repeat with a new time still executes. |

**A failed attempt at the index on disk.** Its least cost was measured with a prototype that read one entry of the session's log before each message, and had no index yet. A burst of 4,000 orders
took 5.9 and 7.2 s instead of 0.3 to 0.4 s, on a warm gateway of a machine with a load average above 100. A real index needs a read for each run, and the oldest runs are in archive files.
Reading ahead for several messages would hide part of that, but each order of a client with random identifiers would still wait for the journal once more. Filters in memory avoid the reads only by growing with the session's age.
The prototype was not kept. A client that needs more than 10,000 random identifiers checked can raise `retained_id_count` to a million.
