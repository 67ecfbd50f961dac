# The coordinator does not scale to the catalog's limits

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K7.
- **Symptom:** The catalog has thousands of pairs, or has had hundreds of thousands of changes, such as new keys. Each new leader
  replays every change before it serves. A saturated coordinator has also replaced healthy owners, which no test shows.
- **Cause:** The catalog log has no checkpoint. The cause of the false takeovers is unknown.
- **Test:** `RecoveryCostTest.shouldElectLeaderWithoutReplayingEveryCatalogChange`, expected to fail. An election needs 14 journal
  reads after 100 changes, and 110 after 1,000, for a catalog of the same size. The false takeovers did not reproduce in the simulator:
  rounds of up to 1 s, and pauses of up to 990 ms per second, on all coordinators fenced no owner. The real run with 10,000 pairs was
  not repeated.
