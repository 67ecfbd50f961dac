# FIX reported temporary rejections as final

- **Found by:** a lead of an independent model-run check
- **Symptom:** An order on a halted pair got `PAIR_HALTED retryable=false`. WebSocket marks it as retryable, like four other reasons.
- **Cause:** `TradingState` marked every rejection by the matcher as final.
- **Fix:** Both protocols use `Rejections.isRetryable`.
- **Test:** `OrderEntryTest.shouldMarkOnlyATemporaryTradingStatusAsRetryable`
