# The documented QuickFIX/J configuration never left a bad gateway

- **Found by:** independent model-run check, protocols 3.
- **Symptom:** While its first gateway was cut off, the engine connected to it 38 times in 75 s, and never to the second. After a drain it returned to the draining gateway.
- **Cause:** QuickFIX/J returns to its first address after every TCP connection that succeeds. The gateway accepted the connection, and then closed it.
- **Fix:** `FixPort` closes the listening socket while no logon can succeed, during a drain's handover, and for half of the time while one owner is out of reach.
- **Rejected:** Closing it for a whole drain, or a whole cut from one owner. That locks out a client with one address, and every client if each gateway lacks another owner.
- **Test:** `FixPortTest`.
- **Cost:** A client with one address cannot reconnect for up to 10 s of a drain. During an outage of journal group 0, every FIX port is closed. Another local user can bind a closed port,
  as that of a stopped node. Each FIX thread has a timer from its start.
- **Open:** A paused gateway runs no code, and its kernel accepts the connection, so only the client or a load balancer can leave it. `FixPortTest.shouldRefuseConnectionsWhilePaused` is expected to fail.
