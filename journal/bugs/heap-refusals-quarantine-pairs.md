# Takeovers that a full heap refused put pairs in quarantine

- **Found by:** independent model-run check of the fix for [added pairs](added-pairs-exhaust-partition-heap.md), which had caused it.
- **Symptom:** 544 pairs did not fit in the only partition's heap. After a second partition had started, they returned at about 15 a second.
- **Cause:** The partition reported a refusal as an exception of the pair. A leader that did not know a pair's size found that 0 bytes fit in 0, and repeated the order.
- **Fix:** `PairFailure.refused` marks a refusal, which does not count toward a quarantine. The leader orders the pair to that partition again only while the partition reports available memory.
- **Test:** `AddedPairsHeapTest.shouldAssignRefusedPairsAsSoonAsAPartitionHasHeapForThem`.
- **Limit:** A coordinator of release 0.4.0 ignores the field, and still counts a refusal as an exception.
