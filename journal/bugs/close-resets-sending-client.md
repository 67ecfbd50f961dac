# A client that kept sending lost the last messages before a close

- **Found by:** independent model-run check, protocols5-1 and protocols5-5.
- **Symptom:** A superseded client that was sending orders missed its `Disconnect`. A FIX client that sent a Heartbeat after its
  Logout lost thousands of reports and the confirmation.
- **Cause:** The server closed the socket at once. The next input caused a TCP reset, which discards the server's unsent output
  and fails the client's next write.
- **Fix:** `NettyConnection.close` ends only the output of an accepted client's socket, and discards its input until the client
  closes, for at most 30 s. The handler is told at once. The socket counts as anonymous meanwhile, so it can be displaced. A
  connection whose socket is full is still closed at once.
- **Test:** `TlsInputTest.shouldDeliverTheLastOutputToAClientThatKeepsSending`,
  `TlsInputTest.shouldDeliverTheLastOutputWithoutTls`.
