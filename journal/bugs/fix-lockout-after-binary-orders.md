# Orders of another protocol locked a FIX key out

- **Found by:** independent model-run check, fix-5 B
- **Symptom:** After 650,000 open orders by the binary protocol, every logon ended with `SESSION_MEMORY_LIMIT`.
- **Cause:** The resume stored each of these orders without a limit, and the stored state then never fitted.
- **Fix:** Such orders are stored up to a limit, and otherwise reported from their outcomes alone. Checkpoints of earlier formats
  are cut to that limit.
- **Test:** `OtherProtocolTest.shouldLogOnAfterMoreOrdersOfAnotherProtocolThanFitInMemory`
- **Cost and limits:** Beyond the limit, a mass status omits such an order, and its `AvgPx` covers one fill.
