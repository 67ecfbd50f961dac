# A FIX mass status omitted orders, and `AvgPx` covered only some fills

- **Symptom:** Beyond `max_open_order_count`, a mass status silently omitted the key's orders from other protocols, and each of their fills had its own price as `AvgPx`.
- **Cause:** Those orders pass no FIX admission check, so the session cannot store all of them within its memory budget.
- **Why the answer cannot be completed:** The pair's `LIST_ORDERS` returns the account's orders without their sessions, and no node stores an order's traded notional.
  Recomputing either needs the session's whole chain, and memory for each open order again.
- **Fix:** The session gives no wrong answer. It keeps a digest of the unstored orders per pair, and rejects a mass status while one may be open. `AvgPx`, which
  FIX 4.4 requires, is 0 unless it covers every fill. A counter would have been wrong: the ack of a cancel does not say which session owned the order.
- **Limit:** Before feature level 2, a checkpoint of release 0.4.0 does not store the digest. [Later releases do](fix-mass-status-omits-reported-order.md).
- **Test:** `UnstoredOrdersTest`.
