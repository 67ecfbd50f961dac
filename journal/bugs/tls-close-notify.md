# A TLS close_notify does not end the connection

- **Found by:** independent model-run check, review-2.
- **Symptom:** A client sent close_notify and waited for the response. Its cancel-on-disconnect order traded 3 s later.
- **Cause:** In TLS 1.3 an alert has the record type of application data, so the direct path decrypted it and ignored the engine's
  state. `NettyConnection` also ignored `SslCloseCompletionEvent`, so with TLS 1.2 the login ended only when the client closed the
  TCP connection.
- **Fix:** Both paths close the channel.
- **Test:** `TlsInputTest.shouldCloseConnectionAtCloseNotify`, which failed for both protocol versions.
