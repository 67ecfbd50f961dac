# A book at its memory limit refuses lists

- **Found by:** independent model-run check, core3-2.
- **Symptom:** `ListOrders` got `OVERLOADED`, so a client without state could not learn which orders to cancel.
- **Cause:** Lists used the credits of orders, of which a full book grants none.
- **Fix:** On a full book they use the credits of cancels. The rate limit still applies.
- **Test:** `MemoryLimitTest.shouldListTheOrdersOfAFullBook`.
