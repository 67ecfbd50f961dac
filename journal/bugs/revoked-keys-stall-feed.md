# With many revoked keys, each change of the catalog stalled the feeds

- **Found by:** independent model-run check, stress 6.
- **Symptom:** With 300,000 revoked keys and 4,000 subscribers, each new key stopped the feed for seconds.
- **Cause:** Each version searched the list of revocations linearly for each subscriber. Partitions also rebuilt a hash set for each version.
- **Fix:** A catalog keeps its revoked keys and disabled accounts in sorted arrays (`SortedIds`), which its successors share. Every reader uses a binary search, and none builds a set.
- **Cost:** A command's check takes up to 20 comparisons, and one for each revoked range, instead of one hash lookup. That was not measured.
- **Test:** `RevocationCostTest.shouldNotReadEveryRevokedKeyForEachSubscriber`.
