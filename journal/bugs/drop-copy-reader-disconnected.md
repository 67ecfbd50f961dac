# A drop copy that reads every report is disconnected as slow

- **Found by:** independent model-run check, clients-11.
- **Symptom:** After 30 s of reading without a heartbeat, the feed sent `SLOW_CONSUMER`.
- **Cause:** Only the outcome stream counted a sent block as activity.
- **Fix:** Both kinds of subscription do.
- **Test:** `DropCopyStartTest.shouldKeepADropCopyThatOnlyReads`.
