# A burst on a small pair made its partition drop the largest

- **Found by:** independent model-run check, core5-1.
- **Symptom:** Without a fault, a partition with several full books exceeded its share by 32 KiB. It dropped its largest pair, which fitted nowhere.
- **Cause:** Each full book halves the free memory, and orders that gateways have forwarded cannot be refused. Their number did not depend on it.
- **Fix:** The order credits of all pairs and consumers fit in the free memory. Orders also leave a sixteenth of the share, for new sessions
  and for credits that have not arrived yet. That alone failed the test. Small books still add pages above their limits, so all orders
  are refused once half of that reserve is used.
- **Test:** `FullPartitionTest`.
- **Cost and limits:** A nearly full partition admits shorter bursts. Logins still grow a pair's session table without a check, so
  enough new sessions [use up that sixteenth](logins-evict-largest-book.md).
