# The TypeScript client never left a stalled gateway of release 0.4.0

- **Found by:** independent model-run check of [the fix for clients that left a working gateway](client-leaves-gateway-for-waiting-result.md).
- **Symptom:** A cancel had no result after 40 s, although the other gateway served its pair.
- **Cause:** Release 0.4.0 answers `readiness_check` with `protocol_error`, which the client took for a gateway that is not ready.
- **Fix:** That answer permits the move.
- **Test:** `timeouts.test.js`, "leaves a gateway without results for one that does not know readiness_check".
- **Cost:** While a gateway of 0.4.0 remains, the client can move during the outage of one of its pairs, as the client of 0.4.0 did.
