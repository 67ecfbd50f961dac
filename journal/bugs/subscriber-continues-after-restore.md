# A running subscriber continued in another history after a restore

- **Found by:** a model-run review of the known issue of [reused cursors](market-data-resumes-beyond-log.md).
- **Symptom:** A `FeedClient` kept running while the cluster was restored from a backup. It reconnected by itself, kept four lost orders, and skipped
  the first three of 40 new ones, without an error. Its application had no cursor to drop.
- **Cause:** A subscription named only a sequence number, and the restored pair reused it.
- **Fix:** `SubscribeOutcomes`, `SubscribeDropCopy` and `DropCopyPosition` have the timestamp of the preceding outcome. The feed compares it
  before it sends anything, and ends the subscription permanently if it differs. The Java client sends it on each reconnect.
- **Tests:** `LostEntriesTest.shouldEndASubscriptionThatReconnectsAfterItsOutcomesWereLost` and `SubscriberHistoryTest`.
- **Cost:** 8 bytes in each of those messages. A reconnect reads one earlier outcome, which the feed may have to regenerate.
- **A position beyond the end** (independent model-run check, protocols8-4): The first fix ended a subscription only once the pair had reached its
  position again. The feed now also ends it after the usual wait, if the owner confirms an earlier end whose outcome is newer. The sequence alone would
  not do, because a feed that follows the journal can be ahead of the owner.
- **Limit:** That case compared two timestamps, until [a later fix](discarded-cursor-is-never-refused.md).
