# Many subscriptions from disk starved each other

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead.
- **Symptom:** 100 connections subscribed to 100 pairs from sequence 1, under load. In two runs, 26 and 38 were closed within 15 s, with `UNAVAILABLE`.
- **Cause:** The store runs 64 reads at a time, and a free one went to whichever subscription was polled first. Others waited beyond the limit of 2.5 s.
  A loaded block could also be evicted before its subscription's next turn.
- **Fix:** Subscriptions that wait for the disk form a queue. Each poll serves its oldest 64 first, without read-ahead. Gateways still read before them.
  The same run then closed no connection.
- **Test:** `SubscriberTest.shouldServeMoreSubscribersFromDiskThanTheStoreHasConcurrentReads`.
- **Limit:** A feed that cannot send each waiting subscription one block in 2.5 s still answers with the retryable `UNAVAILABLE`.
