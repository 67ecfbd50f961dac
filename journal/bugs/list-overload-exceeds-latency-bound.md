# Lists that overload a full book exceed the latency bound of 50 ms

- **Status:** Fixed.
- **Found by:** `MemoryLimitTest.shouldRefuseTheListsThatOverloadAFullBook`, which measured 51 ms with seed 1.
- **Measurement:** The maximum latency of each run in simulated time, with the test's workload unchanged.
  0.3.0 misses the bound too, so these runs show no regression. Every run refused lists.

  | Commit | Seeds | Mean | Range | Seeds with at least 50 ms (latency in ms) |
  |---|---|---|---|---|
  | 981e19fe (0.3.0) | 1 to 174 | 36.3 ms | 29 to 59 ms | 34 (52), 44 (51), 66 (59), 71 (54), 110 (57), 117 (54), 131 (52), 135 (51), 153 (55), 169 (54) |
  | 179126ae | 1 to 124 | 36.0 ms | 30 to 58 ms | 1 (51), 84 (58), 109 (54), 114 (53) |

- **Fix:** A gateway accepted lists until the oldest had waited for 10 ms, whatever their number, and an accepted list cannot be refused.
  It now also refuses them while 256 have no result.
- **Test:** `shouldAnswerTheListsThatOverloadAFullBookInUnder50Millis` runs 200 seeds.
