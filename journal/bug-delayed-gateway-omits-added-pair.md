# A delayed gateway omits an added pair from a mass cancel on all pairs

**Found by:** independent model-run check, review2-2. It is open.

**How it showed:** A gateway was paused or cut off for 0.3 s, while a pair was added and the account placed an order there through another
gateway. A FIX mass cancel on all pairs then reported only successes, and the order traded. Orders that closely followed `pair add`
also got the final refusal `UNKNOWN_PAIR`.

**Cause:** `Session.hasEveryPair` is true until an announcement arrives. Only a login waits for a later message of the registry's owner.

**Possible fix, untested:** Request an announcement from that owner after the request arrives, and hold the last report or the refusal until then.

**Test:** `MissedPairTest.shouldNotOmitAnAddedPairWhoseAnnouncementIsDelayed` of the FIX gateway, expected to fail.
