# A move from a slow gateway triggered cancel-on-disconnect

- **Found by:** independent model-run check, leads-7.
- **Symptom:** With 100 ms of delay each way, the Java client closed a working connection, and its orders were cancelled.
- **Cause:** `GatewaySelector` disabled only the return for such a session.
- **Fix:** It makes no voluntary move with cancel-on-disconnect.
- **Test:** `GatewaySelectorTest.shouldStayOnASlowGatewayWithCancelOnDisconnect`.
- **Cost:** Such a session stays on a slow gateway until a heartbeat timeout.
