# A full queue filled with duplicates

- **Status:** Fixed.
- **Found by:** `LivenessCheck`, seed 53116609 at cc83a2d3. Its cut only moved all pairs to the slow owner, and the missing leader was irrelevant.
- **Symptom:** A slow owner with a full queue produced no outcome for seconds at a time. An order had no result after 10 s, and the resume timed out.
- **Cause:** `Ingress` rejected the subscription as soon as it dropped a batch. The gateway then resent every unresolved command, including the
  queued ones, so the duplicates took the owner's capacity and filled the queue again.
- **Fix:** The subscription keeps delivering outcomes, while its further batches are dropped. It is rejected once its queued entries are applied.
- **Test:** `SlowLinkTest.shouldNotQueueCommandsTwiceOnASlowOwnerWithAFullQueue`: about 55 duplicates for 150 commands before.
- **Cost:** After each overflow, the queue has no command of that gateway thread for two round trips.
- **Remaining:** The seed still fails, because its [load exceeds the capacity](../liveness-check.md#an-overload-that-is-not-proven).
