# A takeover preferred a drained partition

- **Found by:** independent model-run check, zones 8.
- **Symptom:** after a short journal cut of the only other candidate, every pair went to a partition whose drain had completed.
- **Cause:** a suspicion, which lasts 10 s, outranked a drain.
- **Fix:** a drained partition without a copy of the pair is chosen only once every other candidate has failed this takeover. Simply comparing the drain first would
  repeat the order to a stuck partition forever, and so did a second attempt that fell back to the old order once the suspicions had expired. A draining partition that still has a copy stays a candidate, because its drain is not complete.
- **Tests:** `DrainedSuccessorTest`, and `DrainStateTest.shouldUseADrainedPartitionOnceEveryOtherHasFailedTheTakeover` for the other direction.
- **Cost:** if the suspected partition is really stuck, the pair waits one takeover timeout for each such candidate.
