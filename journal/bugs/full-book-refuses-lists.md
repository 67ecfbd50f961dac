# A book at its memory limit refuses lists

- **Found by:** independent model-run check, core3-2.
- **Symptom:** `ListOrders` got `OVERLOADED`, so a client without state could not learn which orders to cancel.
- **Cause:** Lists used the credits of orders, of which a full book grants none.
- **Fix:** On a full book they use the credits of cancels. The rate limit still applies.
- **Test:** `MemoryLimitTest.shouldListTheOrdersOfAFullBook`.
- **Failed attempt:** The first version never refused such a list, so a flood waited for over 1 s (independent model-run check, review4).
  Refusing it only while commands wait for credits left 67 ms. It is now also refused while a result is late:
  `MemoryLimitTest.shouldRefuseTheListsThatOverloadAFullBook`.
- **Limit:** The wait grows with the factor of the overload, and a round trip of over 10 ms can refuse a list beside cancels.
