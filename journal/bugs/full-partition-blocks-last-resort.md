# A ready partition without memory prevented a takeover by the last resort

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of core5.
- **Symptom:** An owner crashed. The ready partitions lacked the memory for its pair, and those that had it were reached only by a minority
  of the gateways. The pair stayed without an owner.
- **Cause:** `OwnershipReconciler.selectPlan` ruled out the last resort whenever a ready partition reached the journal, whatever its memory.
- **Fix:** It and the replacement of a last-resort owner use `OwnerFaults.hasReadyHost`, which also requires the memory.
- **Test:** `MemoryPlacementTest.shouldUseAPartitionThatMostGatewaysCannotReachUntilAReadyOneHasMemory`.
