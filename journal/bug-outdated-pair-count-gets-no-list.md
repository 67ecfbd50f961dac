# An outdated `pair_count` got no `pairs` message while the gateway waited for a catalog

- **Status:** Fixed within one connection. Open across a resume, which is a known issue in the README.
- **Found by:** independent model-run check, as a lead of protocols5.
- **Symptom:** A `mass_cancel` for all pairs omitted a pair, and the client was not told.
- **Cause:** While its catalog may be old, `TraderConnection` defers the list. It then sent it only if the new catalog had more pairs than the old one.
- **Fix:** A deferred list is always sent.
- **Test:** `DelayedAnnouncementTest.shouldListThePairsForAnOutdatedCountWhileTheGatewayWaitsForACatalogWithTheSamePairs`.

## Open: a resume before the list is sent

- **Symptom:** The resume delivers every result and `login_accepted`, but no `pairs`. The workaround is `list_pairs` after the resume.
- **Cause:** `pair_count` is in no log, and a resume repeats only results and reports.
- **Considered, not attempted:** Sending the list to every resume with an unresolved mass cancel would add a list per session when thousands resume at once.
- **Expected failure:** `DelayedAnnouncementTest.shouldListTheAddedPairBeforeTheLastResultOfAResumedMassCancel`.
