# A migration used its target's reserve

- **Status:** Fixed.
- **Found by:** a model's reading of the code; reproduced in the simulator.
- **Symptom:** Migrations of small books filled 97% of a partition's share, although orders stop at 15/16 to leave room for new sessions.
- **Cause:** The target required only the headroom for snapshots, which for small books is less than the reserve.
- **Fix:** `PageAccounting.canHostPair` also refuses a book that would reach into the reserve. A takeover may use it, because its pair has no owner.
- **Test:** `OrderCreditTest.shouldRefuseAMigrationIntoTheTargetsReserve`.
- **Cost:** A drain onto nearly full partitions stops earlier. The coordinator learns of this refusal only as an aborted migration.
