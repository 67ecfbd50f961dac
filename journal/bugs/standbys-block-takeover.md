# Standbys keep an idle spare from taking a pair over

- **Found by:** independent model-run check, partition-2.
- **Symptom:** After one kill, a pair had no owner although the spare owned nothing.
- **Cause:** Standbys counted as used memory for an incoming owner, and the planner evicted them only when the shortage exceeded
  its hysteresis factor.
- **Fix:** A partition also reports its available memory without standbys. Takeovers, migrations and the target itself decide by
  that figure, and the partition drops standbys as the pair loads.
- **Test:** `MemoryPlacementTest.shouldTakeAPairOverOnMemoryThatStandbysOccupy`.
