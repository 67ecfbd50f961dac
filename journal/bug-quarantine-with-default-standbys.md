# With the default standbys, one pair could stop every partition

**Found by** a model's run of `QuarantineTest` with the default standby settings. The suite had always given small pairs no standby.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| A pair hangs each partition that applies its entry | All 5 partitions hung, instead of 3 | The owner and the standby fell silent together, which counted as a network cut and so as no failure. | `PartitionLosses` records a shared silence for each pair with a copy on all of those partitions. `PairQuarantine` does not take them for restarted partitions behind a cut. |
| A pair crashes each one | 6 of 7 crashed, instead of 4 | The drained partition had another suspect's standby. The failed retry was therefore attributed to no pair, and the next partition was drained. | A loss is attributed first to the suspect in a takeover, of which a partition has one at a time. |

**Failed attempt.** Recording the shared silence alone quarantined the pair, but still hung all 5: the rule for a cut that hides the
restarted partitions allowed a retry anywhere.

**Tests.** `QuarantineTest.shouldStopAPairThatHangsEachPartitionThatReplaysIt` and `shouldDrainOnlyOnePartitionForAPairThatCrashesEachOne`,
with `-Dbeacon.defaultStandbys`. Both failed without the fix.

**Cost.** After a real cut of two partitions, the pairs that lost both copies are suspects, so a partition loads one of them at a time, as
after two crashes. That delay was not measured.

**Open** (independent model-run check, review4; both cases of `SharedSilenceTest` are expected to fail). If an unrelated partition pauses
during the hang, all 5 still hang. Conversely, the fix quarantines a healthy pair after three cuts: 2.9 s without an owner instead of 0.9 s.
Recording the silence for every pair with two silent copies left one partition running, but would expose more pairs to the second case.
