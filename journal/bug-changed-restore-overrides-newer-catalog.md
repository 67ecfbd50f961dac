# A change on a restored cluster replaces the catalog of newer disks

- **Status:** Open; no fix was attempted.
- **Found by:** independent model-run check, restore2-1.
- **Symptom:** A restored cluster without a newer `.catalog` reported lost entries, and an account was disabled. With the newer journal disks back,
  a revoked key traded, a later key was refused, and a later pair was gone with its order.
- **Cause:** Catalogs are ordered by a wall-clock version and never merged, so the changed copy of the backup's catalog wins. A fix must detect
  that neither catalog descends from the other.
- **Test:** `RestoredCatalogTest.shouldKeepNewerCatalogAfterChangingARestoredOne`, expected to fail.
- **Related:** A partition stores `.catalog` but starts from the cluster file (`PartitionRole`), so its copy is never recovered. The runbook said that
  any member's is.
