# Repeated commands on all pairs ended the session

- **Found by:** independent model-run check, clients-3.
- **Symptom:** 150 calls of `cancelAllOrders(side)` in a second ended a Java client with `PROTOCOL_ERROR`.
- **Cause:** Each call sent a `ListPairs`, of which a gateway permits 100 per second.
- **Fix:** One `ListPairs` is outstanding at a time, 20 ms after the last answer. Waiting calls share the next one.
- **Test:** `BeaconClientTest.shouldStayBelow100PairListsPerSecond`.
- **Cost:** A call on all pairs can complete 20 ms later. Its commands on known pairs do not wait.
