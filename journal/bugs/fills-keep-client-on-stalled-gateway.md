# Fills on another pair kept a client on a gateway without results

- **Found by:** independent model-run check of the clients.
- **Symptom:** A cancel had no result for 40 s on a gateway that was cut off from its pair, while another gateway was ready. The Java and TypeScript clients stayed.
- **Cause:** Every report restarted the timeout of 10 s, and an order on another pair filled every 3 s.
- **Fix:** Only a report of the oldest unresolved command's pair counts, because a result waits only for those.
- **Cost:** A client that is over 10 s behind in reading other pairs' reports changes its gateway.
- **Test:** `ClientSessionTest.shouldLeaveAGatewayThatDeliversOnlyReportsOfAnotherPair`, and two cases in `timeouts.test.js`.
