# The cutover bound is missed on a source that is short of CPU time

- **Status:** Three causes are fixed, and one is open.
- **Found by:** the project's own notes, K2.
- **Symptom:** A pair migrates from a saturated partition that is paused for about 20 ms at a time, as under a CPU quota. The cutover's
  p99 exceeds 50 ms.
- **Fixed causes:** Admission saw only the matcher's queue, so it raised the credits while outcomes waited for the publisher. It also
  raised them for the duration of each pause, 3.5-fold in 25 ms. The source therefore took a new burst every 300 ms.
- **Tests of the fix:** `CutoverLatencyTest.shouldMeetBoundOnASourceThatStaysSaturatedWithACpuQuota`,
  `PairAdmissionTest.shouldNotRaiseCreditsForTheDurationOfAPause`. The first missed in 10 of 14 seeds before, with up to 1,176 ms, and
  in 1 of 100 afterwards, with 51 ms. The two heaviest cases of `ResponseBoundTest` pass 200 seeds each.
- **A cause that the [credit pool](../credit-pool.md) removed:** Until the first saturation was measured, each shard had 8,192 credits. Such a source needs 0.6 s for what arrives
  by then. `CutoverLatencyTest.shouldMeetBoundOnASaturatedSourceWithACpuQuota` took 205 to 471 ms in 6 of 42 seeds, and now passes.
- **Open cause:** A trace of `weak-source` and `weak-source-saturated` shows that the late commands are those of the pairs that stay
  on the source. They need three or four of its runs, and their sessions' results on the moved pair follow in order. No test shows this.
  `shouldMeetBoundOnASourceThatStaysSaturatedWithACpuQuota` is expected to fail, because a command can wait for two pauses.
- **Failed attempt:** The source stored no final checkpoint, and did not follow the moved pair for 300 ms. With 5 and 7% steal time,
  commands of the remaining pairs still took up to 71 and 112 ms, and the cutovers' p99 was 46 and 99 ms. The other runs, and all runs without
  the change, had 11 to 35% steal time, so they allow no comparison.
- **Failed attempt:** The policy ordered all ten pairs off the source together. Ten handoffs need more CPU time than the source has: their
  seals spread over 81 to 527 ms, and the hot pair's p99 was 89 to 259 ms in eight traced runs, seven of them with under 3% steal time.
- **Profile:** Stack samples around the seal show no single wait. The source's runs go to the hot pair's backlog, the handoff, the final
  checkpoint's connections and the standby's replay. A command needs two runs even on an otherwise idle source, which takes up to 44 ms.
- **Measurements:** The slowest cutover of `weak-source` took 46, 70 and 51 ms in three quiet runs of 39e2cb36, and 60, 50.2 and 82 ms
  on 90e86efd, with the admission fixes. `choke` took 25 to 35 ms, and then 21 to 36 ms.
- **Also seen:** [A full write batch](full-batch-stalls-commits.md) caused misses without pauses.
- **On a slow network (open):** `CutoverLatencyTest.shouldMeetBoundOnASlowNetwork` is expected to fail. With a one-way latency of 8 ms,
  the cutover's p99 is 72 to 73 ms in four seeds, against 49 to 50 ms before the migration.
- **A large pair without a standby (open, no test):** The simulator does not reproduce it. With 50,000 and 200,000 orders on a saturated
  source, the cutover's p99 is 7 to 17 ms. With pauses it is 24 to 28 ms, with or without a standby, and another pair of the source is
  delayed no more than before the migration. The likely reason is that simulated work on a snapshot takes no CPU time.
