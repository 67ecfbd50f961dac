# The first taker on an empty book with a band stopped the pair

- **Found by:** `ReferenceComparisonTest`, and independent model-run check, core2. No release had it.
- **Symptom:** The matcher threw, the pair was quarantined, and the feeds exited.
- **Cause:** The search for the band's quotes computed the address of record 0 before the order pool had a page.
- **Fix:** It tests for the end of the side first.
- **Test:** `PairStateTest.shouldApplyAMarketOrderToABookWithABandAndNoPage`.
