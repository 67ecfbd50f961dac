# A request behind a long pair list ended as `slow_consumer`

- **Found by:** a model's reading of the code.
- **Symptom:** With thousands of pairs, `list_pairs` followed at once by `subscribe` closed the connection.
- **Cause:** One list exceeds the 512 KiB limit for unread output.
- **Fix:** One list may be queued in addition to that limit.
- **Test:** `SubscriptionLimitTest.shouldAcceptARequestBehindALongPairList`.
