# An outdated `pair_count` got no `pairs` message while the gateway waited for a catalog

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of protocols5.
- **Symptom:** A `mass_cancel` for all pairs omitted a pair, and the client was not told.
- **Cause:** While its catalog may be old, `TraderConnection` defers the list. It then sent it only if the new catalog had more pairs than the old one.
- **Fix:** A deferred list is always sent.
- **Test:** `DelayedAnnouncementTest.shouldListThePairsForAnOutdatedCountWhileTheGatewayWaitsForACatalogWithTheSamePairs`.
