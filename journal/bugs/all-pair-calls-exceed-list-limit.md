# Repeated commands on all pairs ended the session

- **Found by:** independent model-run check, clients-3.
- **Symptom:** 150 calls of `cancelAllOrders(side)` in a second ended a Java client with `PROTOCOL_ERROR`. On WebSocket, the 11th
  `mass_cancel` with an outdated `pair_count` ended the connection.
- **Cause:** Each call caused a pair list, and those are limited per second.
- **Fix:** The Java client has one `ListPairs` outstanding at a time, 20 ms after the last answer, and waiting calls share the
  next one. On WebSocket, unsolicited lists have their own limit, beyond which an unchanged list is omitted.
- **Test:** `BeaconClientTest.shouldStayBelow100PairListsPerSecond` and
  `ConnectionLimitTest.shouldExecuteEveryMassCancelWithAnOutdatedPairCount`.
- **Cost:** A call on all pairs can complete 20 ms later. Its commands on known pairs do not wait.
