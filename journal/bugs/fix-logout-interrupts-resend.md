# A FIX Logout during a resend disconnected a slow reader

- **Status:** Fixed.
- **Found by:** independent model-run check, memory7-1.
- **Symptom:** A client sent a Logout during a long resend, and read slowly. It was disconnected before the resend's end.
- **Cause:** The answer to the Logout waited behind the resend. Until the connection had it, the session was subject to the logon timeout, which
  is meant for waits for the cluster. The [earlier fix](slow-fix-reader-loses-logout.md) covered only the time after that.
- **Fix:** From the client's Logout on, a resend that waits for the client has the heartbeat timeout.
- **Test:** `FlowControlTest.shouldCompleteAResendToASlowReaderBeforeConfirmingItsLogout` and `shouldCloseASilentClientThatDoesNotReadTheResendBeforeItsLogout`.
- **Ruled out:** that a client which only sends heartbeats after its Logout delays cancel-on-disconnect. Its connection stays open, but its login ends
  (`shouldCancelOnDisconnectIfAClientOnlySendsHeartbeatsAfterItsLogout`).
