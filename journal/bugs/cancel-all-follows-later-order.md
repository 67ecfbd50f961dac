# `cancelAllOrders(side)` cancelled a later order on an added pair

**Found by:** independent model-run check, clients-5.

**How it showed:** After `cancelAllOrders`, `refreshPairs` and `placeOrder` on the new pair, the mass cancel was sequenced after the order.

**Cause:** The client queued the commands for new pairs only after every known pair had acknowledged. `listOrders()` did the same.

**Fix:** `KnownPairs` queues the command of each unfinished call as soon as any pair list names a new pair, under the lock that
also makes that pair available to the application.

**Tests:** `EveryPairOrderTest`.
