# A running gateway keeps the route of a lost epoch

- **Status:** Open. No fix was attempted.
- **Found by:** a model-run reading of the manual's caveats; reproduced in the simulator, not on real processes.
- **Symptom:** A pair had three takeovers. The journal then returned to older disks, and every member except the gateways restarted. After `journal accept-loss` the pair had an owner,
  but both gateways reported `no route` until they were restarted. The same steps recover if the coordinators or the partitions keep running instead.
- **Cause:** `PartitionLinks.storeRoute` accepts only a higher epoch than the stored one. The restarted members continue from the old disks' epoch, which is below that of the lost entries.
- **The manual:** The runbook's advice to restart such a gateway had been deleted without a fix, and is back.
- **Test:** `LostEntriesTest.shouldRouteToALowerEpochOnRunningGateways` is expected to fail. `shouldRouteToALowerEpochOnRestartedGateways` is the control.
