# Full heaps left the session registry without an owner

- **Found by:** independent model-run check of the clients and connectors.
- **Symptom:** Two partitions had a heap of 256 MiB for 7,000 pairs. After the registry's owner was killed, the other took 6,553 pairs but not the registry, so every login failed.
- **Cause:** The [heap's budget](added-pairs-exhaust-partition-heap.md) exempts the registry, but only the partition knew that. It reported no memory, so the leader ordered no takeover.
- **Fix:** If the registry has no owner and fits nowhere, the leader orders its takeover as for a pair of unknown size.
- **Test:** `AddedPairsHeapTest.shouldTakeOverTheSessionRegistryWhileEveryHeapIsFull`.
- **Cost:** A partition that lacks direct memory also tries to load it. It drops its standbys for that, and gives the registry up first if it does not fit.
