# The manual promised a `Logout` for a FIX key that names an unknown restore

- **Found by:** independent model-run check of the clients and connectors.
- **Symptom:** A `Logon` with a key of a restored copy of the cluster was closed without a message. The manual promised a `Logout` for every invalid key.
- **Cause:** The manual omitted the case. The gateway cannot tell such a key from a valid one of a restore that its own catalog has not received yet.
- **Fix:** The manual lists it, and the same response of a gateway that lacks a secret. The code is unchanged: QuickFIX for C++ counts a `Logout` with `MsgSeqNum` 0 as the session's next message,
  so a client with a valid key would never request the stored message with that number. A wrongly signed key gets the usual `Logout`, whichever restore it names.
- **Test:** `MalformedInputTest.shouldCloseWithoutALogoutIfTheKeyNamesAnUnknownRestore`.
