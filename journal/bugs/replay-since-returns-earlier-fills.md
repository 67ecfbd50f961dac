# `ReplaySince` replayed fills from before the requested time

**Found by:** independent model-run check, clients-1.

**How it showed:** After a resume of the same chain, a login got 1,280 fills instead of 10.

**Cause:** The feed's search started at the oldest cached position of the chain, and the gateway took its first result as final.

**Fix:** The search starts at the end of the chain, and sends one result.

**Tests:** `TraderFeaturesTest.shouldReplayNothingEarlierAfterALongerReplayOfTheSameChain`.
