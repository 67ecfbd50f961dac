# A journal client that had been idle read from a discarded replica

- **Found by:** reading `ReaderChannel` for [the stalled standbys](batched-reader-stalls-on-isolated-replicas.md). Shown only in the simulator.
- **Symptom:** A client without open readers was cut off together with a replica whose loss was then accepted. Its next reader got the discarded entries.
- **Cause:** The age of the other replicas' poll responses comes from a `RunClock`, which advances only when it is read. Without a reader nothing
  read it, so responses from before the cut stayed younger than 2 s.
- **Fix:** The channel's timer reads the clock.
- **Test:** `DiscardedHistoryTest.shouldNotServeDiscardedEntriesToClientThatWasIdleSinceItsLastRead`
