# After a loss in group 0, a new FIX order was a duplicate, and an open one could not be cancelled

- **Found by:** an independent model-run check, protocols 11.
- **How it showed:** The session's log had lost an order that rested in group 1. The next order got `DUPLICATE_CLIENT_ORDER_ID`, and a cancel of the resting one `UNKNOWN_ORDER`.
- **Cause:** The session took its own order for one of another protocol, and did not continue its numbering above it. On a pair without a cursor it did not learn of the order at all.
- **Fix:** An accepted order in the session's own range raises the order count, and its number becomes an active `ClOrdID`. The first resume after a loss reads the pairs without a cursor from their start.
- **Test:** `RolledBackLogTest.shouldNotRepeatTheClientOrderIdOfARecoveredOrder` and `shouldRecoverTheOrdersOfAnIntactPair`.
