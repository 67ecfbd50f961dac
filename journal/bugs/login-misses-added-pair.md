# A login on a gateway that had missed `pair add` never got that pair's fills

**Found by:** independent model-run checks, admin-8 and clients-6.

**How it showed:** A gateway restarted without a leader, or was cut off from the coordinators. A login without state there had no cursor for the
new pair, got none of its fills, and the Java client later reconnected without end.

**Cause:** `SessionLogin` took "every pair" from the gateway's catalog, and nothing told a node that its catalog was old.

**Fix:** Partitions send `CatalogVersion` on the connections that carry outcomes, so it precedes the registry's answer to a later
login. The leader gives a new pair its first owner only once the registry's owner has reported a catalog with it. While a gateway
lacks an announced pair, it defers fences of every pair and pair lists, and its refusal of an unknown pair is retryable.
A FIX mass cancel on all pairs runs on the known ones, and then reports a retryable failure (also found as protocols1-5).
`CatalogFetcher` reads the catalog from a partition, so the login still needs no coordinator.

**Tests:** `MissedPairTest` of the simulation and of the FIX gateway, and
`CatalogGrowthTest.shouldPlaceAnAddedPairOnlyOnceTheOwnerOfTheRegistryKnowsIt`.

The simulator now trades on added pairs and has the request "missed catalog update". Without the gateway's check, 2 of its first 600 seeds
break a chain. It also showed that the first version of this fix ended a gateway that counted the refusal of an unknown pair.
The new request changed every seed's trace, after which none of the fixed seeds completed a throttled migration, as `SimulationTest`
requires; about 1 in 600 had. `RandomScenario.migrateUntilThrottled` now reaches that in 21 of 600.

**Cost and limits:** A new pair does not open while the registry's failed owner has no successor. The number of pairs is not in the
registry's log: a later owner knows it from the coordinator that placed it.
