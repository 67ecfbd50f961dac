# `/v1/markets` listed limits that the pair rejects

- **Found by:** independent model-run check, reports 8.
- **Symptom:** With an increment of 0.1, the limits of the amount were 0.0001 and 0.25.
- **Cause:** They were not rounded to the increment.
- **Fix:** The minimum is rounded up and the maximum down, for the price too.
- **Test:** `MarketEndpointsTest.shouldListLimitsThatAreMultiplesOfTheIncrements`.
