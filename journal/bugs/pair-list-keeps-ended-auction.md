# Pair lists kept an auction that had ended without a leader

- **Found by:** independent model-run check.
- **Symptom:** A timed auction ended while no coordinator led. The pair traded, but every pair list said `auction` until there was a leader.
- **Cause:** The lists showed the catalog, and only a leader copies an auction's end into it.
- **Fix:** A `Route` names the revision of an open pair's status, and the owner repeats it when an auction ends. Gateways and feeds list a pair as open if the catalog's auction has that revision. A new link gets every route, so a restart loses nothing.
- **Cost:** 8 bytes in each `Route`. An owner of release 0.4.0 announces no end.
- **Test:** `AuctionPairListTest.shouldNotListAnAuctionThatHasEndedWithoutALeader`.
