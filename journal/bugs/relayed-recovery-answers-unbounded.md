# A learner's relayed requests exhausted the heap of a replica with a hung disk

- **Found by:** independent model-run check of the core, find 6.
- **Symptom:** With 4,000 pairs, a replica whose disk hung ended with `OutOfMemoryError` about 50 s after a peer without a link to it had restarted.
- **Cause:** A learner repeats a relayed request every 50 ms, and the replica queued a page of logs for each until its sync returned.
- **Fix:** It ignores a relayed request while an answer to that learner waits on the same connection.
- **Test:** `ReplicaCutTest.shouldQueueOneAnswerPerRelayWhileTheDiskDoesNotRespond`.
