# A login behind a delayed handshake ended the working one

- **Found by:** independent model-run check of [the fix for slightly delayed logins](short-login-delay-ends-working-login.md).
- **Symptom:** A client connected to a paused gateway with TLS or WebSocket, and logged in on another one 60 ms later. The first connection's login then superseded it.
- **Cause:** `TCP_INFO` was read after the TLS handshake, which resets the silence times. WebSocket opened its session before it had a connection, and FIX did not use the delay.
- **Fix:** The connection reads its age before the handshake, and WebSocket opens the session with the connection. Above 50 ms, a FIX `Logon` gets the registry position of its connection.
  It is also compared with the previous `Logon` as if it were older by the delay, because an engine may create it after the handshake. The stored time is unchanged.
- **Rejected:** Extending FIX's pause check to these delays. It refuses a `Logon` after any change of the registry, so a distant TLS client would never log on to a busy venue.
- **Test:** `TransportSecurityTest.shouldReportTheAcceptDelayFromBeforeTheTlsHandshake`, `LateLoginTest.shouldRefuseALoginWhoseHandshakeWaitedForAShortPause`, and in `LateLogonTest`,
  `shouldKeepALoginOfAnotherProtocolAfterAShortPause` and `shouldKeepALogonIfADelayedConnectionHasALaterSendingTime`.
- **Cost:** The TLS handshake counts as a delay. If it takes over 50 ms, a connection that opens right after the key's previous login can get a retryable refusal.
