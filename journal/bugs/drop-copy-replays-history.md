# A drop copy from "now" replays old fills

- **Found by:** independent model-run check, clients-2.
- **Symptom:** On a feed that had just restarted, a drop copy from 0 started at sequence 1.
- **Cause:** The start was the stream's last sequence, which is 0 during verification and the end of the disk until the owner's
  first batches.
- **Fix:** The start waits until an owner or the journal has shown the end of the stream for one tick.
- **Test:** `DropCopyStartTest.shouldNotReplayTheDowntimeOfARestartedFeed`.
