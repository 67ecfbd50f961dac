# A delayed gateway omits an added pair from a mass cancel on all pairs

**Found by:** independent model-run check, review2-2.

**How it showed:** A gateway was paused or cut off for 0.3 s, while a pair was added and the account placed an order there through another
gateway. A FIX mass cancel on all pairs then reported only successes, and the order traded. Orders that closely followed `pair add`
also got the final refusal `UNKNOWN_PAIR`.

**Cause:** `Session.hasEveryPair` was true until an announcement arrived. Only a login waited for a later message of the registry's owner.

**Fix:** Each answer that depends on all pairs follows a `ConfirmOwner` that was sent after the request. The registry's owner responds with its
number of pairs once a journal quorum has accepted its epoch. Requests share one round. A gateway holds a pair list, and the last result of a
WebSocket command on all pairs, until then; the Java client's calls on all pairs use that list. A refusal, a FIX message and the answers of
feeds wait for at most two rounds of 0.5 s, and are retryable without a confirmation.

**Tests:** `MissedPairTest.shouldNotOmitAnAddedPairWhoseAnnouncementIsDelayed` of the FIX gateway, and `DelayedAnnouncementTest`.

**Cost and limits:** These answers take a round trip to the journal longer. No pair list is available while the registry has no owner. A silent
owner delays a FIX mass cancel on all pairs by 0.5 s, and later ones not at all. Market data has its own connection to each partition.
