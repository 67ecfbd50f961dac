# A slow partition that heard no gateway counted as healthy

- **Status:** Fixed.
- **Found by:** the simulation's `LivenessCheck`, in 1 of 3,000 seeds with persistent faults.
- **Symptom:** The only gateway was cut off from the coordinators and from a slow partition. A drain moved pairs to that partition, and
  takeovers continued while the faults lasted.
- **Cause:** `CUT_OFF_FROM_GATEWAYS` required regular heartbeats, to tell a cut from a pause. With no gateway's report, each overdue heartbeat
  made the verdict `HEALTHY`.
- **Fix:** The partition's own report that it hears no gateway counts with overdue heartbeats too.
- **Test:** `ReachabilityMatrixTest.shouldDecideBesideAHealthyPartition`.
