# Kills left a healthy pair without an owner beside empty partitions

- **Found by:** the project's notes (K16), confirmed by an independent model-run check.
- **Symptom:** after several of its owners were killed in a row, a pair had no owner, although empty partitions were ready.
- **Cause:** a quarantined pair was retried only on the partitions that it had stopped.
- **Fix:** while it has no owner, it is also retried on a ready partition that owns no pair, unless that is the last ready one.
- **Test:** `QuarantineTest.shouldRetryAHealthyPairOnAnEmptyPartitionAfterThreeKills`.
- **Cost:** a pair that really crashes its processes now also stops the empty partitions, with the same delays. Two tests required
  exactly three stopped partitions. They now require that each further one had no other pair.

## Without an empty partition

- **Symptom:** if every ready partition owned a pair, the quarantined pair still had no owner after 60 s.
- **Fix:** if no stopped partition has restarted after 2 s, `QuarantineDrain` migrates the pairs of the least loaded partition away,
  and the retry uses that one. It drains no further partition after a failed retry, and never the last one.
- **Tests:** `QuarantineTest.shouldRetryAHealthyPairAfterThreeKillsWhileEveryPartitionOwnsAPair` and
  `shouldDrainOnlyOnePartitionForAPairThatCrashesEachOne`.
- **Cost:** a pair that really crashes each process that loads it stops a fourth partition, which then has no other pair.
- **Limit:** a healthy pair whose retry is killed too waits for a restart or an empty partition. A kill during a load and a crash give the
  coordinator the same input, so any rule that keeps a bad pair from stopping every partition has such a number of kills.
- **Failed attempt:** draining a partition for every retry passes the test below. But in `shouldDrainOnlyOnePartitionForAPairThatCrashesEachOne`,
  whose input is the same until the fourth loss, the pair then stops 6 of 7 partitions within 120 s. The exit status would not tell the
  two apart either, because the kernel ends a process that exhausts the memory with SIGKILL too.
- **Test of the limit:** `QuarantineTest.shouldRetryAHealthyPairWhoseFirstRetryIsKilled` failed until the change below: after four kills the pair
  had no owner for 300 s, beside three running partitions.
- **Seed 55005378** (bb2fe39b) has the same effect. Three partitions pause together, the retry goes to one that is cut off from the journal, and the only
  working partition cannot be drained for it. No fix was attempted.

## Simultaneous losses, and later drains

- **Seeds 55005378 and 55096729** (0.3.0) paused the owner and two other copies at once. That counted as three partitions stopped in turn.
  A loss is now evidence only if its copy took its role after the first loss. `shouldNotQuarantineAPairWhoseThreeCopiesPauseTogether`
  fails without that.
- **The limit above is narrowed:** 3 minutes after a failed retry another partition is drained, while two more are ready.
  `shouldRetryAHealthyPairWhoseFirstRetryIsKilled` passes.
- **Cost:** if nobody restarts anything, a pair that really crashes its processes stops 5 of 7 partitions instead of 4, the last two
  empty (`shouldLeaveTwoPartitionsToTheOtherPairsHoweverLongAPairCrashesEachOne`).

## A further attempt on the fourth kill

- **Failed attempt:** A drain 20 s after a failed retry, while one more partition is ready, passes `KilledRetryTest.shouldFindAnOwnerWithinAMinuteAfterFourKills`.
  A pair that really crashes its process then stops 6 of 7 partitions within 120 s, which fails both tests of that bound in `QuarantineTest`.
- **Remains:** The two cases give the coordinator the same input. Only a trial load in a separate process, whose end stops no partition, could tell them apart.
