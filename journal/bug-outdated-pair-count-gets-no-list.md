# An outdated `pair_count` got no `pairs` message while the gateway waited for a catalog

- **Status:** Fixed, except for a resume that refuses all of the message's unresolved commands, which is a known issue in the README.
- **Found by:** independent model-run check, as a lead of protocols5.
- **Symptom:** A `mass_cancel` for all pairs omitted a pair, and the client was not told.
- **Cause:** While its catalog may be old, `TraderConnection` defers the list. It then sent it only if the new catalog had more pairs than the old one.
- **Fix:** A deferred list is always sent.
- **Test:** `DelayedAnnouncementTest.shouldListThePairsForAnOutdatedCountWhileTheGatewayWaitsForACatalogWithTheSamePairs`.

## Fixed: a resume before the list is sent

- **Symptom:** The resume delivered every ack and `login_accepted`, but no `pairs`, so the mass cancel appeared complete.
- **Cause:** `pair_count` is in no log, and a resume repeated only results and reports.
- **Fix:** A resume sends the list before the first ack of an unresolved mass cancel or list of all orders. A resume with unresolved commands
  first waits for an announced catalog; without that wait, the list lacked the added pair.
- **Test:** `DelayedAnnouncementTest.shouldListTheAddedPairBeforeTheLastResultOfAResumedMassCancel` and `shouldListTheAddedPairOnAResumeBeforeTheGatewayHasItsCatalog`.
- **Cost:** The list is also sent if the count was current, or the command had a `symbol`. The load generator took it for an invalid message, and now skips it.

## Open: a resume that only refuses

- **Symptom:** Each unresolved command of the message is `not_sequenced`, and no `pairs` is sent. A client that repeats the message gets the list.
  One that repeats the refused commands by `symbol` omits the added pair.
- **Considered, not attempted:** The gateway cannot tell such a command from a lost order, so every resume with a refusal would need the list.
  That is about 100 KB per session with 400 pairs, while thousands resume after a gateway failure.
- **Expected failure:** `DelayedAnnouncementTest.shouldListTheAddedPairBeforeRefusingAResumedMassCancel`.
