# The kernel's send buffer hid a slow reader's progress

- **Status:** Fixed for the epoll transport, which Linux uses.
- **Found by:** independent model-run check, protocols8-1, protocols8-2 and protocols8-3.
- **Symptom:** Clients read 60 KB/s over loopback. A FIX client lost reports and the answer to its Logout, one with held input was disconnected as
  silent, and market data closed a subscriber inside its snapshot.
- **Cause:** The socket accepted 4 MB, and became writable only once a third was free. Servers measure progress by their own queue, and a
  closed connection lingers for 30 s.
- **Fix:** FIX, market data and feed subscriber sockets have `TCP_NOTSENT_LOWAT` of 128 KiB. Binary and WebSocket order entry keep the large buffer, which
  absorbs bursts of reports.
- **Test:** `UnsentOutputTest.shouldLimitTheUnsentBytesInTheKernel` covers the option. Its use by the servers was checked on real processes.
- **Cost:** The socket of a client that stops reading is full sooner. Its timeouts then start earlier, and it is likelier to miss the message that explains a close.
- **Cost with `CancelOnDisconnect`** (independent model-run check, readers9-1): A `Logout` then waits 1 s for a list that does not advance, and the kernel no longer
  absorbs the list. A client that read a mass status at 120 KB/s got the documented, retryable `UNAVAILABLE` in 3 of 3 runs, and before in none of 2. At 250 KB/s it gets the list.
