# A series of status changes stalled a partition with thousands of pairs

- **Found by:** independent model-run check of the clients and connectors.
- **Symptom:** A partition owned about 7,000 pairs while 138 were delisted. Timed auctions opened 0.6 to 1.6 s late, and commands on other pairs waited as long. In one run, 129 auctions lost their end time.
- **Cause:** Each status command commits up to two catalog versions. For each, `PartitionNode` scheduled every owned pair, and the heartbeat that confirms the version encoded the load row of each scheduled pair.
  That and the rounds were over 80% of the event loop's samples in a flight recording. Also for each version, every node copied and indexed all pairs, a feed assigned every stream again, and gateways and feeds compared all symbols.
- **Fix:** `PairTable.applyCatalog` schedules only the pairs whose settings or feeds have changed, or all after a change of the access lists, the feature level, the members or the zones.
  `CatalogChange.applyTo` shares unchanged pairs and feed assignments, so the comparisons with which partitions, gateways and feeds now skip their work take constant time.
- **Result:** In one run each on a loaded 32-core machine, with two series of 138 delistings, the auctions opened after 283 to 791 ms before the fix and after 15 to 24 ms with it.
  The slowest command on another pair took 660 ms before and 50 ms with it.
- **Remaining:** Each revocation or disabled account still visits every owned pair, because each journals the access revision.
  In one run with 7,000 pairs, auctions opened up to 164 ms late after one revocation and 554 ms late during 138, when a command took up to 1 s. No fix was built: spreading the visits over rounds
  would delay the revocations, for which an opening auction waits. The coordinator also still compares the status of every pair for each version.
- **Tests:** `CatalogChangeCostTest` and `CatalogChangeTest`. `shouldNotVisitAllPairsAtOnceAfterADisabledAccount` is expected to fail.
