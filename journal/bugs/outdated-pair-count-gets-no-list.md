# An outdated `pair_count` got no `pairs` message while the gateway waited for a catalog

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of protocols5.
- **Symptom:** A `mass_cancel` for all pairs omitted a pair, and the client was not told.
- **Cause:** While its catalog may be old, `TraderConnection` defers the list. It then sent it only if the new catalog had more pairs than the old one.
- **Fix:** A deferred list is always sent.
- **Test:** `DelayedAnnouncementTest.shouldListThePairsForAnOutdatedCountWhileTheGatewayWaitsForACatalogWithTheSamePairs`.

## Fixed: a resume before the list is sent

- **Symptom:** The resume delivered every ack and `login_accepted`, but no `pairs`, so the mass cancel appeared complete.
- **Cause:** `pair_count` is in no log, and a resume repeated only results and reports.
- **Fix:** `login` takes the count. The resume waits for an announced catalog, and sends the list before its results if the count differs.
- **Test:** `DelayedAnnouncementTest.shouldListTheAddedPairBeforeTheLastResultOfAResumedMassCancel`, `shouldListTheAddedPairBeforeRefusingAResumedMassCancel`
  and `shouldListTheAddedPairOnAResumeBeforeTheGatewayHasItsCatalog`.

## Fixed: a login without the count

- **Failed attempt (af2df19f, undone):** Every resume sent the list before the ack of an unresolved mass cancel or list. With 400 pairs, that locked out a
  client whose library limits messages to 64 KiB, and it ended the sessions of 0.2.0's load generator (independent model-run check, resume9-1). Every
  resume with an unresolved command also waited for an announced catalog (resume9-2). `shouldNotListThePairsForALoginWithoutAnOutdatedCount` covers the former.
- **Fix:** Each command of the message carries the count in `relatedId`, which the matcher ignores and the ack repeats. Only the replay of such an ack waits for
  an announced catalog and sends the list.
- **Test:** `DelayedAnnouncementTest.shouldListTheAddedPairOnAResumeWithoutAPairCount`.
- **What the login cannot carry:** If none of the unresolved commands was sequenced, no node has the message. Without the count, the login is the same as
  one after single-pair commands, for which a list locks out the clients above. That client gets `not_sequenced`, so it does not take the message for complete.
