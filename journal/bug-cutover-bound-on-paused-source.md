# The cutover bound is missed on a source that is short of CPU time

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K2.
- **Symptom:** A pair migrates from a saturated partition that is paused for about 20 ms at a time, as under a CPU quota. The cutover's
  p99 exceeds 50 ms.
- **Cause:** Probably that an admitted command needs several rounds of the source, each of which can wait for a pause, and cannot be
  refused once it is forwarded.
- **Test:** `CutoverLatencyTest.shouldMeetBoundOnASaturatedSourceWithACpuQuota`, expected to fail. The p99 is 477 ms with 5 ms of CPU
  time in each 25 ms, and 6 ms without pauses. The misses of the `venue` scenarios on separate machines have no test.
- **Correction of the test:** It first used one seed, and met the bound by chance after an unrelated change. It now checks six.
- **Also seen:** Without pauses, the case of `ResponseBoundTest` with five times the source's capacity failed for 4 of 40 seeds, with a
  longest wait of up to 90 ms. That had another cause: [a full write batch](bug-full-batch-stalls-commits.md).
