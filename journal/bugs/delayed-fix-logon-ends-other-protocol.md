# A delayed FIX Logon ended a later login over another protocol

- **Found by:** an independent model-run check, as a recorded limit of 0.4.0.
- **How it showed:** A `Logon` that was 3 s old superseded a binary login.
- **Cause:** A FIX login had no position in the registry, and `SendingTime` ordered only two `Logon`s.
- **Fix:** From feature level 3, a `Logon` that is over 250 ms old has the [position](../login-order.md#fix) of its `SendingTime`. Two `Logon`s with equal times can be the same bytes, so nothing orders those.
- **Test:** `LateLogonTest.shouldKeepALaterLoginOfAnotherProtocol`.
- **Cost:** A FIX client with a slower clock waits for the difference after a login over another protocol. A faster clock hides that much delay.
