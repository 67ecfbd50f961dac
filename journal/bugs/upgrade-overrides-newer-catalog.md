# A restored backup of 0.2.0 replaced the catalog of newer disks

- **Found by:** independent model-run check, restore2-1.
- **Symptom:** A cluster started on a backup of 0.2.0 and reported lost entries. With the newer journal disks back, it was ready, but a revoked key
  traded, a later key was refused, and a later pair was gone with its order.
- **Cause:** The leader added the cluster identifier and the first access revision with a wall-clock version. The nodes' copies of the restored
  catalog then superseded the newer log.
- **Fix:** The two catalogs are [merged](changed-restore-overrides-newer-catalog.md). Giving both changes the next version, the first fix, left out an
  operator's changes.
- **Test:** `RestoredCatalogTest.shouldKeepNewerCatalogAfterUpgradingARestoredOne`.
