# One held FIX message disables the heartbeat and Logout timeouts

- **Found by:** independent model-run check, fix4-1.
- **Symptom:** While a request waited for an unavailable pair, the cancel-on-disconnect orders of a dead or logged-out client
  traded on other pairs.
- **Cause:** A held message counted as input although the gateway was still reading, and the timeout of a Logout started only once
  it was the first message.
- **Fix:** Silence is excused only while reading is paused. The timeout starts when a Logout is in the held input.
- **A second cause:** Over 16 KiB of held input pause reading, so with 400 held orders a dead client's bid still traded after 300 s. Heartbeats
  behind that input cannot be read in bounded memory. With cancel-on-disconnect, the pause now excuses silence only while messages, answers, a list
  or a resume advance. A dead client's input is finite, so it times out in either case.
- **Test:** `LostLoginTest.shouldCancelOnDisconnectWhileARequestIsHeld` and `shouldCancelOnDisconnectWhileHeldInputPausesReading`.
  `SessionMemoryTest.shouldTimeOutTheLogoutOfASessionAtItsMemoryLimit` needed no further change.
- **Cost:** A live cancel-on-disconnect client with that much input, and no progress for 2.4 heartbeat intervals, gets a retryable Logout.
