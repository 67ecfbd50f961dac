# A change on a restored cluster replaced the catalog of newer disks

- **Found by:** independent model-run checks, restore2-1 and operator3-3. In the latter, a rotated secret caused the change.
- **Symptom:** A restored cluster without a newer `.catalog` reported lost entries, and an account was disabled. With the newer journal disks back,
  a revoked key traded, a later key was refused, and a later pair was gone with its order. A partition's copy was never recovered.
- **Cause:** Catalogs were ordered by a wall-clock version and never merged. A partition starts from the cluster file, and overwrote its copy.
- **Fix:** A catalog lists the versions that it does not descend from, a node keeps and offers such a copy, and the leader
  [merges](../../docs/formats/catalog.md#copies-after-a-restore) the two. Every term records its gap, because nothing marks disks that were copied by hand.
  `pair add` is refused during a reported loss, since two pairs with one identifier cannot both keep their logs.
- **Test:** `RestoredCatalogTest` and `DivergedCatalogsTest`.
- **Cost and limits:** a merge reads the catalog's log once more. It assumes that the leader's clock after a restore is not behind the last lost change.
