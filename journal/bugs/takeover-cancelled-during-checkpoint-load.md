# The leader cancelled takeovers whose checkpoint was still arriving

- **Found by:** a lead of the independent model-run check of handoffs, which the simulator reproduced.
- **Symptom:** A pair without a standby lost its owner, and its checkpoint needed longer than `takeover_timeout_millis` to arrive. Each successor
  started the transfer again: 23 s without an owner instead of 9 s, for 9 MB at 8 Mbit/s.
- **Cause:** The leader sees progress as a change of the pair's row in `PartitionLoad`. No field changed between the checkpoint's first chunk and its last.
- **Fix:** The row's new `loadedShare` rises with each chunk. That is progress while the load is on schedule to end within 60 s plus 1 s for each MB,
  so a successor with a nearly dead link still loses the takeover. `workUnitCount` could not carry the figure, because the policy derives speeds from it.
- **Failed attempt:** Counting each 1/32 of the pages as progress. Pages compress unevenly, so the last steps took five times as long as the first, and exceeded the timeout.
- **Cost:** Four bytes in each row, which 0.4.0 skips. A successor with a slow link can keep the takeover for about a minute, although another might be faster.
- **Tests:** `SlowCheckpointLoadTest.shouldNotCancelATakeoverWhoseCheckpointIsArriving`, `PairCopyTest`.
