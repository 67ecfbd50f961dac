# A Java client with one host name stayed on a draining gateway

- **Found by:** independent model-run check, sessions 12.
- **Symptom:** `member drain` reported a connection that did not move.
- **Cause:** The client moved only to its failover standby, which exists only with several addresses, and only in another zone.
- **Fix:** `GatewayDeparture` opens its own standby, to each address including the current one, and logs in on the connection that a gateway accepts. A separate probe would not do:
  a load balancer can send the following login to the draining gateway again.
- **Test:** `SessionOutageTest.shouldLeaveADrainingGatewayBehindOneAddress`, which now also requires an empty gateway after exactly one move.
- **Cost:** The move starts about 0.3 s later.
