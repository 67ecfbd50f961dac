# An accepted login that closed at once left the earlier grace period running

- **Found by:** independent model-run check.
- **Symptom:** A login without a grace period was accepted while its gateway had no link to one pair's owner, and closed at once. An order of the earlier login traded 11 s later.
- **Cause:** The fence that tells the pair of the acceptance was still queued, and `SessionPairs.close` dropped it with the client's commands. A login without
  cancel-on-disconnect sends no `SESSION_END`, which would have had the same effect.
- **Fix:** The close queues that fence again, also one that the next tick would have queued. The channel stays subscribed for it, and the buffer budget does not drop it from the window.
- **Limit:** The acceptance is still lost if the gateway fails before the pair has it. The deadline then cancels the orders.
- **Test:** `ClosedLoginTest` reproduces it in the simulator, and failed without the fix. The next tick, the subscription and the budget were read from the code, and have no test.
