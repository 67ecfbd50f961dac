# Scheduling delays cause takeovers of healthy owners

- **Status:** the repeated takeovers are fixed. The first one is open.
- **Found by:** the project's own notes, K8.
- **Symptom:** the operating system delays all partitions for over 20 ms at times, as on a busy machine. Pairs were taken over again and
  again, and each later migrated home. That explains most of the migrations in the one run of `venue-local` that was examined (placement-cost.md).
- **Cause:** `PartitionVerdicts` recognized contention only from stalls that the gateways reported. They report none that is shorter than
  their learned timeout, so contention went unnoticed or expired while it lasted, and each longer stall caused a takeover. The
  verdict `SLOW` ignored contention.
- **Fix:** a partition's own clock shows when it has skipped a report. While most other partitions, and at least two, have done so in the
  last 15 s, `UNRESPONSIVE` and `SLOW` must last for the heartbeat timeout. No timeout changes otherwise.
- **Failed attempt:** counting skipped reports in the existing rule for two partitions left the `SLOW` takeovers. It would also have
  let two of 43 machines delay every takeover.
- **Test:** `OwnershipStabilityTest.shouldKeepOwnerOnceAllPartitionsHaveHadRandomSchedulingDelays`. `venue-local` was not repeated.
- **Cost:** during such contention, a paused or slow owner is replaced up to 400 ms later.

## The first stall

`OwnershipStabilityTest.shouldKeepOwnerWhileAllPartitionsHaveLongSchedulingDelays` is expected to fail. Its first fault is a pause of the
owner for 50 ms, on a calm cluster. Until that ends, every node has the same input as for an owner that never continues, which a standby
must replace after 20 ms. No detector can keep this owner and that takeover time.

That holds only for a pause of the whole process. A run queue delays single threads, which [probes](../process-probes.md) now show:
`shouldKeepOwnerWhileAllEventLoopsHaveLongSchedulingDelays` failed at 2 of its 3 delays before them, and passes.
