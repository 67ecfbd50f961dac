# The console attributed refusals to the slowest pair

- **Found by:** independent model-run check, a false figure.
- **Symptom:** "worst p99 134 ms on ETH-BTC, 2,733 refused" when all refusals were another pair's.
- **Cause:** The sentence joined one pair's latency with the venue's refusal count.
- **Fix:** It names the pairs with refusals.
- **Test:** `ConsoleIT.shouldAttributeRefusalsToTheirOwnPair`.
