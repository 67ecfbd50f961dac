# A full write batch stalls commits until a timer

- **Found by:** `ResponseBoundTest`, whose heaviest case missed 50 ms in about 3 of 40 seeds.
- **Symptom:** After a cutover released a backlog, commands waited for up to 90 ms.
- **Cause:** A replica with a full batch refused an append, and then also the writer's probe. The next probe waited for the
  writer's timer of 50 ms.
- **Fix:** A probe has no entries, so a full batch no longer refuses it. Its acknowledgement follows the write and restarts the
  stream. One of 80 seeds still takes 52 ms, long before the cutover, while cancels use nearly all credits; that is the known
  issue of cancels that saturate a pair.
- **Test:** `ReplicationTest.shouldResumeAsSoonAsAFullBatchIsWritten`.
