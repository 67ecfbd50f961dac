# An automatic return stops two large pairs

- **Found by:** independent model-run check, core1-1.
- **Symptom:** The policy returned a large pair to a home with another large pair. Both then refused every order, while the spare
  was empty and `status` was ready.
- **Cause:** Placement required room for the book and a quarter more. Accepting orders requires as much free memory as the book
  has. No trigger reacted to refusals for memory.
- **Fix:** Moves for load and returns need a target on which every pair stays within its share, or that has no less room than the
  source. Owners report refusals for memory; `status` lists them, and the policy moves such a pair where it can trade. That also
  repairs a takeover, a drain or a restart that crowds a partition.
- **Test:** `MemoryPlacementTest.shouldNotReturnAPairToAPartitionWhereItWouldRefuseOrders` and
  `shouldMoveOneOfTwoPairsThatRefuseOrdersForLackOfMemory`.
