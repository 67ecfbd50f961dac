# A WebSocket client that was reading was disconnected as idle

- **Found by:** independent model-run check, clients-13.
- **Symptom:** A client that needed 20 s for the reports of `list_orders` was disconnected, and cancel-on-disconnect cancelled its
  orders.
- **Cause:** The only ping waited behind the whole backlog.
- **Fix:** The gateway also sends a ping after each 16 KiB of messages, and the pongs do not count toward the rate limit. Watching
  the output queue would not suffice, because the socket buffers hold megabytes.
- **Test:** `ConnectionLimitTest.shouldKeepAClientThatReadsItsBacklogForLongerThanTheIdleTimeout`.
- **Cost:** One pong for about 35 reports.
