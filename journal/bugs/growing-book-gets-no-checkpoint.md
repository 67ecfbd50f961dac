# A book that only grew got no checkpoint

- **Found by:** a trace of `weak-source` without standbys ([evacuation](../evacuation.md#without-a-standby)).
- **Symptom:** A takeover of such a pair without a standby replayed its whole log: 0.95 s for 2.3M entries.
- **Cause:** A checkpoint was due after twice as much work as the book had orders. Each new order added less to the work than to that threshold.
- **Fix:** The threshold uses the smaller of the current order count and that at the last checkpoint. A growing book so gets a checkpoint whenever it has
  about tripled, and a steady one as often as before.
- **Cost:** The checkpoints of a growing book, which together are about 1.5 times the last one's size. Without a standby, the owner stores them. The effect on its latency was not measured.
- **Test:** `OwnerReplacementTest.shouldStoreACheckpointOfABookThatOnlyGrows`.
