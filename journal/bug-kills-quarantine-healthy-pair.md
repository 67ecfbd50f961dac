# Kills left a healthy pair without an owner beside empty partitions

- **Found by:** the project's notes (K16), confirmed by an independent model-run check.
- **Symptom:** after several of its owners were killed in a row, a pair had no owner, although empty partitions were ready.
- **Cause:** a quarantined pair was retried only on the partitions that it had stopped.
- **Fix:** while it has no owner, it is also retried on a ready partition that owns no pair, unless that is the last ready one.
- **Test:** `QuarantineTest.shouldRetryAHealthyPairOnAnEmptyPartitionAfterThreeKills`.
- **Cost:** a pair that really crashes its processes now also stops the empty partitions, with the same delays. Two tests required
  exactly three stopped partitions. They now require that each further one had no other pair.
- **Limit:** if every ready partition owns a pair, the quarantined pair still waits, because a retry could stop those pairs.
  That case is open: `QuarantineTest.shouldRetryAHealthyPairAfterThreeKillsWhileEveryPartitionOwnsAPair` is expected to fail, with no owner
  after 60 s.
