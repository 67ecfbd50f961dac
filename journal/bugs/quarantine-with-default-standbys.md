# With the default standbys, one pair could stop every partition

**Found by** a model's run of `QuarantineTest` with the default standby settings, and by an independent model-run check, review4. The suite
had always given small pairs no standby.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| A pair hangs each partition that applies its entry | All 5 partitions hung, instead of 3 | The coordinator guessed from the number of silent partitions whether they hung or were cut off. The owner and the standby fell silent together, which counted as a cut. | After half of the heartbeat timeout, it opens one TCP connection to a silent partition. The kernel accepts that for a process that hangs, and not across a cut. Only such a silence counts. |
| A pair crashes each one | 6 of 7 crashed, instead of 4 | The drained partition had another suspect's standby. The failed retry was therefore attributed to no pair, and the next partition was drained. | A loss is attributed first to the suspect in a takeover, of which a partition has one at a time. |

**Failed attempts.** Each rule on silence alone was wrong in one direction.

- Counting a shared silence for the pairs with a copy on every silent partition still hung all 5 if an unrelated partition paused. It also
  quarantined a healthy pair after three cuts, for 2.9 s.
- Counting it for every pair with two silent copies left one partition running, but exposed more pairs to that quarantine.

**Tests.** Both cases of `SharedSilenceTest`; `QuarantineTest.shouldStopAPairThatHangsEachPartitionThatReplaysIt` and
`shouldDrainOnlyOnePartitionForAPairThatCrashesEachOne`, with `-Dbeacon.defaultStandbys`. All failed without the fix.
`TransportSecurityTest.shouldProbeThePortOfABlockedNodeWithoutAHandshake` covers real sockets with TLS.

**Changed tests.** A `ScriptedPartition` now listens on its port, as a real one does. `ReachabilityMatrixTest` required the guess;
`shouldTellACutFromAHangWhenPartitionsFallSilentTogether` replaces that case.

**Cost.** A machine that loses power no longer counts against its pairs, so a pair that stopped whole machines would not be quarantined.
A proxy that accepts connections for an unreachable partition makes a cut count as a hang.
