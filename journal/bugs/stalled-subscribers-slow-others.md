# Stalled subscribers slowed a fast one

- **Status:** Fixed. It was a regression of the [send limit](feed-closes-reading-subscribers.md).
- **Found by:** independent model-run check, memory7-3.
- **Symptom:** On a feed with 400 MiB of direct memory, 900 stalled market data subscribers lowered another one's rate from 74 to 132 MB/s to 3 MB/s.
- **Cause:** They lowered the shared send limit to about 1 KB. Output was flushed only after a round, so that was also the limit per round
  for a subscriber with an empty socket. Outcome streams and drop copies had the same limit.
- **Fix:** `Connection.pollSendableBytes` flushes at the limit, so only output that the socket has not accepted counts.
- **Test:** `MarketDataTest.shouldSendABacklogToAFastSubscriberInFewRoundsAtAnySendLimit`, `SubscriberTest.shouldSendABlockPerRoundToAFastSubscriberAtAnySendLimit`
  and `shouldQueueOnlyTheSendLimitForAStalledSubscriber`.
- **Limit:** Writes are smaller while the limit is low, and each round visits every connection. The same run reached 44 MB/s.
