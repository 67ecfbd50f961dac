# The return to the first gateway took twice as long after each failover

- **Found by:** independent model-run check, clients-15.
- **Symptom:** Returns took 14, 24 and 50 s instead of 10 to 20 s.
- **Cause:** Every return doubled the delay, whatever had caused the failover.
- **Fix:** The delay doubles only if the client leaves the first gateway as slow within 10 minutes of a return. Without that,
  sessions would overload it every 10 to 20 s. The manual now states this case.
- **Test:** `GatewaySelectorTest.shouldReturnWithin20SecondsAfterEachFailover`.
