# One held FIX message disables the heartbeat and Logout timeouts

- **Found by:** independent model-run check, fix4-1.
- **Symptom:** While a request waited for an unavailable pair, the cancel-on-disconnect orders of a dead or logged-out client
  traded on other pairs.
- **Cause:** A held message counted as input although the gateway was still reading, and the timeout of a Logout started only once
  it was the first message.
- **Fix:** Silence is excused only while reading is paused. The timeout starts when a Logout is in the held input.
- **Test:** `LostLoginTest.shouldCancelOnDisconnectWhileARequestIsHeld`.
- **Cost:** A client that dies with over 16 KiB of held input is still noticed only when the hold ends or its output stalls.
- **Open case:** `LostLoginTest.shouldCancelOnDisconnectWhileHeldInputPausesReading` is expected to fail: with 400 held orders, the
  client's bid still trades after 300 s of silence. With 40 it is cancelled.
