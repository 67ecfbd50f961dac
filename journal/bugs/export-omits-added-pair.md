# Without a coordinator, `export trades` omitted an added pair

**Found by:** independent model-run check, public-3.

**How it showed:** On a machine whose member had missed `pair add`, the export lacked that pair's trades and exited with 0.

**Cause:** Without a leader, `PairLookup` took this machine's `.catalog` as the list of all pairs.

**Fix:** It reads the catalog log from journal group 0 (`CatalogLogReader`). If that fails too, a stored copy serves only a command
whose named pairs it has. `replay` no longer takes a pair's identifier from the cluster file.

**Tests:** `ExportIT.shouldExportEveryPairWithoutACoordinatorOnAMachineWithAnOldCatalog`.
