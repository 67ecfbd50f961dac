# `BeaconNoGateway` paged when only one pair had no owner

- **Found by:** a lead of an independent model-run check.
- **Symptom:** The alert said that nobody could trade.
- **Cause:** A gateway is not ready while any pair has no route.
- **Fix:** While a pair is unavailable, the alert fires only if no gateway exports metrics.
- **Test:** The last case of `deploy/prometheus/alerts-test.yml`.
