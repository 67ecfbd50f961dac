# A running gateway kept the route of a lost epoch

- **Found by:** a model-run reading of the manual's caveats; reproduced in the simulator, not on real processes.
- **Symptom:** A pair had three takeovers. The journal then returned to older disks, and every member except the gateways restarted. After `journal accept-loss` the pair had an owner,
  but both gateways reported `no route` until they were restarted.
- **Cause:** `PartitionLinks`, which gateways and feeds share, accepted only a higher epoch than the stored one. The restarted members continue from the old disks' epoch, which is below that of the lost entries.
  A partition's `RouteAnnouncer` made the same comparison.
- **Fix:** `Route` and `SubscriptionRejected` name the epoch's history generation, and a higher one replaces a route. A higher epoch of a lower generation [needs a confirmation](lost-epoch-replaces-route.md).
  The runbook's advice to restart the gateway is deleted.
- **Cost:** 8 bytes in each message. A partition of release 0.4.0 names no generation, so only a higher epoch replaces a route that it has sent.
- **Test:** `LostEntriesTest.shouldRouteToALowerEpochOnRunningNodes`.
