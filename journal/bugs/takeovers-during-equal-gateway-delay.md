# An equal delay between the gateways and all partitions caused repeated takeovers

- **Status:** Fixed.
- **Found by:** independent model-run check, as a lead of core5.
- **Symptom:** With 2 s of delay from four gateways to both partitions, each pair had 19 takeovers in 45 s, on real processes.
- **Cause:** Responses to pings then arrive in bursts, so each partition alternates between reachable and unreachable. 200 ms in which only
  another partition was reachable sufficed for a takeover.
- **Fix:** After the gateways reached none of several running partitions, no partition gets the verdict `CUT_OFF_FROM_GATEWAYS` for
  `reconnect_grace_millis`. The same run then had no takeover.
- **Cost:** If a cut from all partitions ends for all but the owner, the takeover follows after 2 s instead of 200 ms.
- **Test:** `GatewayDelayTest`.
