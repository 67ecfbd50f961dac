# Tests that were loosened between 0.1.0 and 0.2.0

A model's review of the history listed each loosened test. The earlier cases were run again, with these results.

## Restored, and passing

| Test | Case |
|---|---|
| `RandomFaults` | The surge of 0.6 s onto a slow target, in 30% of those faults |
| `OwnerFailureTest.shouldTryAtMostOneSuccessorWhenEveryOwnerIsSlow` | 60 s, which includes the earlier 8 s and the later 5 s |
| `CutoverRecoveryTest` | Four of the five faults without 30 s of waiting |
| `ReplacementTest` | Two consecutive disk replacements |
| `SubscriberSilenceTest` | Paused journals. The time limit is the same; the disconnect now names the comparison with the journal. |
| `StandbyTest` | The next standby is loaded. Two partitions have equal costs there, so neither is required. |
| `MembershipIT`, `CatalogSizeIT` | Epoll; three coordinators and ZooKeeper members |
| `PairAdmissionTest` | Credits rise only while commits are consistently slow |
| promise-check | Completeness up to 3 s before a key's revocation |

## Restored as expected failures

| Test | Result | Why the product was not changed |
|---|---|---|
| `OwnerFailureTest`, `CutoverRecoveryTest`, 3 s after a start | 91 ms against 50, and 180 against 150 | The timeout starts at 100 ms because a new gateway does not know the machine's stalls. A lower one replaces healthy owners. |
| `AutomaticMigrationTest`, five surges | Detection after 177, 177, 355 and 4,965 ms; one pair never moves | The minimum stay on a spare limits the migrations ([placement-cost](placement-cost.md)). All five are on separate partitions after 1 s. This also covers the immediate displacement that `MigrationPolicyTest` expected. |
| `SurgeDetectorTest`, 50 ms at 400,000/s | Hot after 50 ms | Until it ends, such a burst equals the start of a surge that delays other pairs. The same holds for 100 saturating bursts, which cause one move. |
| `GatewaySelectorTest`, 1.8 and 2.1 s | No move yet | The faster rule caused 10,250 needless moves ([gateway-failover](gateway-failover.md)). |
| `PairStateTest`, 112 and 160 KiB | 128 and 400 KiB | It is the cost of the layout for large books; [smaller pages](bugs/small-books-take-whole-pages.md) were tried later. A new assertion shows the same size after 50,000 and 200,000 levels. |
| `CommandCostTest`, a large account's fill-or-kill order in 1,100 work units | Over the budget | Rules 3 give the correct result, but still visit the account's orders. |
| `CatchUpRateTest`, the lowest limits of `CatchUpThrottleTest` | 120,000/s against 140,000, and 90,000 against 99,000 | [The limit rises later](bugs/throttle-starts-too-low.md). |
| `ScanFloodTest`, one expensive command of a session at a time | No early refusal, and refusals of a light session | [It needs a cost per session](bugs/scan-flood-shares-refusals.md). |

No fix was attempted for these.

## Earlier tests that were wrong

| Test | Why | Replacement |
|---|---|---|
| `PairRulesIT` with a queue timeout of 50 ms | It required no refusal from cold processes in real time, although a refusal after 40 ms is the promised behavior. | `OrderBurstTest`: 3,000 and 8,000 orders at once, no refusal, in simulated time. Its first version also forbade a refusal among 10,000, whose last ack then took 53.5 ms; with 368 refusals it still takes 51.8 ms, because an idle pair grants 8,192 credits. That case is an expected failure, on a slower partition for a wide margin. A further 4,000 orders 20 or 28 ms after a burst of 5,000 replace `shouldKeepTheDefaultThroughAShortBacklog`; they are refused if the gateway's queue timeout is 0. A first version sent them after 0 and 12 ms, when their results take up to 51 ms; 6 of 16 runs then refuse 161 to 953. The 20 ms case was removed with those two by mistake, and is restored: none of 16 seeds refuses an order, and results take at most 36 ms. It also asserts that the first burst still has a backlog, which on one of the four seeds has ended at 28 ms. Both cases assert that later orders wait in the gateway; 3,488 do. |
| `FeedStorageTest`, a restart without a journal | A feed that does not compare its files with the journal can serve outcomes that a restore has removed. | `SubscriberSilenceTest.shouldServeFromDiskAfterRestartsWithoutJournalOnceItReturns` has the earlier faults. |
| A preload or bulk load is no surge | That rule never migrated `growing-book`, a real surge of 80% new orders. | `AutomaticMigrationTest.shouldGiveASurgeASpareThatPreloadsHaveJustOccupied`, with the same 200 ms |
| `shouldDetectOverloadBelowTheRateThreshold` | Overload is now a trigger of the policy, not a state of the detector. | `AutomaticMigrationTest.shouldMoveAPairThatSaturatesItsPartitionBelowItsThreshold`, with the same 200 ms |
| The smallest pairs leave a contended spare | It required two moves where one suffices, and none below 60%, whereas hot pairs are now separated before an overload. | `MigrationPolicyTest.shouldMovePairsOffAContendedSpareUntilItHasHeadroom`: exactly one move for each of the two earlier loads, and none afterwards |
| 1 s between two moves of a hot pair | It kept a pair on a saturated target for 1 s. | The test has 250 and 500 ms before the earlier 1, 2 and 4 s. |
| 100 connections open in one round | A burst of connections then delayed trading. | `ConnectionBurstTest`: 100 connections that fit the time slice open in the round that receives them. |
| No refusal during `member remove` | The removal is documented as a crash, so an order in flight can be `NOT_SEQUENCED`. | One is permitted. It is not sent again, and a cancel shows that it has no effect. |
| `DataLayoutTest`: a changed pair stops the node | The catalog is now authoritative. | `AdminServiceTest.shouldReportAConflictingClusterFileAndKeepTheStoredDefinition` |

## Default standbys

With the default settings, 27 of the 563 scripted cases of the coordinator and the simulation failed. Two showed
[a bug](bugs/quarantine-with-default-standbys.md). The others assert a placement, a checkpoint load or a checkpoint's writer that a standby changes.
In the suites that now run twice, those are tagged `without-standby` or ignore standbys. One case of `HandoffFaultTest` discarded 10 duplicates
instead of 5, because a migration of the recovery check resent a batch. It now requires exactly 5 before that check.

## promise-check on rules 3

Runs at a scale of 0.05, with drop copies, `ReplaySince`, requests for all pairs and disabled accounts, had no violation: `mixed` (seed 27001),
`migration` with TLS (27002) and `operations` (27003). The first check of 27001 reported 5 orders in mass statuses. The three that were read had
filled before their list began, and were listed as filled. The check now permits that for an order that was open at the request.

After the last change of the rules, `mixed` with TLS at the default scale (seed 80922001) matched 5,660,113 outcomes without a violation.

## Review of later changes

A second model compared these with their versions at 39e2cb36, and found no weaker assertion: `MarketDataMemoryTest`, `MovedMemberTest`,
`AdminServiceTest`, `ReplicationTest`, `ThrottleTest`, `WebSocketClientsIT`, `GatewayWarmUpTest`, `RecoveryCheck`, the scripted fixtures and
promise-check. It read both reference matchers' changes from 0.2.0 to 90e86efd against the matching rules, and found no difference.
It found two gaps in promise-check. A FIX mass status that never ended was not reported; it is now `fix_mass_status_incomplete`.
The other remains: the recorder postpones the revocation of a session that has been stalled for 2 s. Revoking on schedule needed an exemption
for up to 45 s of missing results, and was reverted.

Another model compared these with their versions in 0.2.0:

| Test | Result |
|---|---|
| `CatchUpRateTest` | The same assertions, and a limit on refusals |
| `AutomaticMigrationTest` | The same assertions. The cases tagged `without-standby` still run with their earlier settings. |
| `FeedStorageTest` | The same assertions; the observer moved to the fixture. |
| `OrderBurstTest` | New since 0.2.0, and replaces no test of it |
| `ConnectionBurstTest` | The same limits, but it passed with a constant in place of the real clock of the time slices. `TimeSlicedQueueTest` now fails then. |
| `StaleNodeTest` | The restarted shard could skip outcomes that were not retained. The case of 0.2.0 now asserts that it skips none. |

## A second reading of four changes since 0.3.0

| Test | Result |
|---|---|
| `CapacityMonitorTest` | The monitor excuses more loads than before, and the new cases of 150 and 190 commands/s bound that from both sides. Kept. |
| `ReachabilityMatrixTest` | Every verdict has its case. The rows about load became rows about the probe, and each has a counterpart with a running process. Kept. |
| `DrainTimeoutTest` | It tested a class that hid findings. `JournalCopyTest` requires those findings instead. |
| The return after an undrain, 3 s and then 20 s | The pairs return after 12 s. The bound is now the cool-down plus the original 3 s. |
