# A cut-off owner of a lost epoch replaced the new history's route

- **Found by:** independent model-run reading of [the previous fix](gateway-keeps-route-of-lost-epoch.md); reproduced in the simulator, not on real processes.
- **Symptom:** An owner reached only the gateways during an accepted loss, and the new history continued in a lower epoch. When its connections were reset, both gateways returned to it.
  They reported `no route` until that partition reached a coordinator.
- **Cause:** A higher epoch replaced a route whatever its generation was, because newer disks that are put back continue a lower generation. The former owner repeats its route on each new connection, and in each rejection.
- **Fix:** Generations decide first. A partition that names itself with a lower generation gets a `ConfirmOwner`, and its route counts once it responds. The journal confirms no owner of a discarded history.
- **Options:** Ignoring every lower generation would strand a gateway that runs while newer disks are put back. Ignoring only rejections would not cover the reconnection.
- **Cost:** After newer disks are put back, a running gateway or feed has its route one journal round trip later.
- **Limit:** A partition of release 0.4.0 names no generation, so its higher epoch still replaces a route (`RouteHistoryTest.shouldIgnoreALostEpochOfRelease040`, expected to fail).
- **Test:** `LostEntriesTest.shouldKeepTheNewHistorysRouteIfACutOffOwnerOfALostEpochReconnects` failed without the fix. `RouteHistoryTest` covers the rejection and the confirmation.
