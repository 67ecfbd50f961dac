# Takeovers postponed cancel-on-disconnect

- **Found by:** the project's notes (K17), confirmed by an independent model-run check.
- **Symptom:** with a takeover every 0.4 s, an order traded 12 s after its gateway was killed.
- **Cause:** only a handoff carried a gateway's disconnected time to the next owner.
- **Fix:** an owner reports those times in `DisconnectedGateways`, and the coordinator passes the last report on in `TakeOverPair`.
- **Test:** `GatewayLossTest.shouldNotRestartTimeoutAtTakeover`.
- **Not a bug:** another pair accepted a lost login's orders for 0.3 s more. Each owner runs its own timeout, and then cancels them.
