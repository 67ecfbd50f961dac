# A revoked key received outcomes from a feed that had just been removed

- **Found by:** independent model-run reading of the [wait for cut-off feeds](revoked-key-reads-from-cut-off-feed.md); reproduced in the simulator.
- **Symptom:** A feed reached only the journal. The operator removed it and revoked a key. The key's subscriber received 881 further outcomes after the command's success.
- **Cause:** The wait ended once every feed of the catalog had reported the revocation. The removed feed knew of neither command, and served until its last confirmation expired.
- **Fix:** The reports do not suffice while the catalog names a removed feed, until one revocation of the leader's term has waited the whole 2.75 s after that removal.
  A removed feed that reaches an owner or the leader learns of its removal and exits.
- **Options:** A wait in `member remove` would not cover a concurrent revocation, a new leader, or a feed that the cluster file has moved.
- **Cost:** In a cluster with a removed or moved feed, the first revocation of each term responds about 3 s later.
- **Test:** `RevokedSubscriberTest.shouldDeliverNoOutcomeAfterTheRevocationSucceedsIfTheCutOffFeedWasRemoved` failed without the fix.
