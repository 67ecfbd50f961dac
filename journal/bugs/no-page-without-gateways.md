# No alert pages when every gateway is down

- **Found by:** independent model-run check, operator1-3.
- **Symptom:** With the only gateway killed, only the warning for a redundant member fired.
- **Cause:** `beacon_pair_available` describes owners, and the latency and refusal alerts depend on the gateways' own reports.
- **Fix:** The rule `BeaconNoGateway` pages when the leader hears no ready gateway.
- **Test:** Its case in `deploy/prometheus/alerts-test.yml`.
