# A start held every copy of the catalog at once

- **Found by:** independent model-run check, restore6-1.
- **Symptom:** After an upgrade with 990,000 keys, every later start failed, because ZooKeeper's process ran out of heap.
- **Cause:** A member without its own copy of the catalog kept all copies of its machine to choose the newest. Since 738cf5e5 each
  has a digest of every key of 0.2.0, as it already had after a secret rotation.
- **Fix:** `LiveCatalog.readNewestCopy` keeps only each copy's identifier and version, and reads the chosen one again.
- **Test:** `LiveCatalogTest.shouldNotRetainEveryCopyToFindTheNewest`.
