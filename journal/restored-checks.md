# Checks that were loosened for 0.4.0 and 0.5.0

A model's audit of 0.4.0, and second readings of later changes, listed these. Each earlier case was run again.

## Restored, and passing

| Test | Case |
|---|---|
| `OverloadRecoveryTest` | The slowdown factor 300 is again in the test that permits no takeover. The test that permitted one of every pair is deleted. |
| `ResumeTest` | A resume omits a pair with a received ack and an executed command. It ends with `PROTOCOL_ERROR` alone, and a complete resume then delivers the ack. |
| `ResumeCursorTest` | The disconnect must be a permanent `PROTOCOL_ERROR`. |
| `ClientSessionTest` | The login on the next gateway follows within 11 s, including its readiness check. |
| `ImportedPairBeforeFinalizationTest` | The four cases of a late group that the backup lists. They had moved to a newer group, but still occur at feature level 2. |
| `UnstoredOrdersTest` | The first fill of an unstored order has its `AvgPx`. |
| `ForgottenIdTest` | The identifiers and steps of the earlier expected failure, without a restart |
| `TradingCheckpointTest` | An ack without a placement, beyond the order limit, survives a checkpoint. |

`CutoverLatencyTest` already permitted only 3 misses in 200 seeds again, instead of 12. `OrderBurstTest` may now replace two seeds without a backlog.
It still needs 200 with one, and counts the refusals of all, so it is as strict.

## Restored as expected failures

**A first order on a full partition** (`OrderCreditTest`). Fifteen books are filled on a partition with 6 MiB, and the sixteenth refuses its first order.
The books take 3,953,664 of 4,325,376 bytes. The [allowance for each book's next growth](../docs/memory.md#partition) takes 290,304 more, which leaves less than
the 1/32 that orders need. The test passes without that allowance, but the allowance keeps books that grow together within the memory. Omitting it only for the
three largest books did not suffice. A second test requires the first order after eleven books. It has since been [fixed](bugs/growth-allowance-refuses-first-order.md).

**A step of the owner's clock before the finalization** (`DropCopyClockStepTest`). The [fix](bugs/drop-copy-skips-reports-after-clock-step.md) needs matching rules 5.

## An earlier check that was wrong

`CapacityMonitor` assumed two rounds per entry, and [now assumes three](liveness-check.md#an-overload-that-is-not-proven). By the earlier bound, an owner with rounds of 10 ms and
4 unapplied entries serves 200 commands/s. Offered 190 a second for 5 s, it falls behind by 321 commands. `CapacityMonitorTest` now requires such a backlog wherever it expects an overload.
Seeds 7112431, 53116609 and 55083481 pass on 0.5.0, but their scenarios have changed, so that shows no fix. The faults of the first are now [a test](bugs/repeated-return-with-a-slow-quorum.md).

## Replaced after a fix changed their premise

- `PairTransitionTest` required one request for a checkpoint, to show that a slow load is not repeated. A slow download now probes the other copy, so it requires one request to each server.
- `FeedScaleTest` required that a resume still waits when both feeds continue after 4 s. That depended on the seed: if a read times out while the links to the feeds reconnect, the owners serve it.
  The owners now restart after 1.9 s instead of 1 s. With 1.3 and 1.5 s the bound held too, but with the owners' help, which would hide a slow feed. The test also requires that only feeds are read, and has a second case with a pause of 2.4 s. The [second reading](#second-reading) restored the original case.
- In `RolledBackLogTest`, the reset whose restatement a disconnect prevents no longer gets its answer first, because that answer [now waits for the pairs](bugs/short-fix-logon-leaves-grace-period.md).

## Expected failures

Five accepted any `AssertionError`, also from their set-up: one each in `CommandCostTest`, `SnapshotTest` and `DelayedLoginTest`, and two in `UsedPairsTest`. They now accept only
`BrokenPromiseException`, and assert that the result is no worse than the known one. The four in `CutoverLatencyTest` have upper bounds of 75 to 250 ms, against measured values of 57 to 184 ms.

## Second reading

A model that wrote none of these changes compared each with 0.4.0, or with the test's first version.

| Test | Verdict | Reason |
|---|---|---|
| `FeedScaleTest` | Weaker; restored | The owners' restart after 1 s was gone from the pause of 4 s. That case passes with its original assertions, and is back beside the two that read only feeds. With eleven restart times from 1 to 3 s, the resume always waited for the feeds, and then took 885 to 1,849 of its 2,000 ms. So 1.9 s hides no miss of the bound. Only 1.9, 2.5 and 3 s read no owner, so a change of the schedule can fail that assertion without a bug. |
| `CatalogMemoryTest` | Weaker; restored | The bursts had shrunk from 100 halts to 9, and the budget's test killed the replicas that it had paused. Both pass as they first were. The limit of 10 published catalogs replaces that of 200 versions: a leader that retains every catalog sends 600. |
| `EnvironmentContract` | Weaker; partly restored | The wait for the first refusal also applied to the simulator, which must again refuse the first connect. Real sockets keep the wait, because they [close asynchronously](flaky-tests.md#a-port-that-has-stopped-listening). |
| `PairStateTest` | As strict | The limit of 20,000 bytes, the seed and the entries are unchanged, and the measured state is new. Without the warm-up, the measured half loads one class and allocates 21,320 bytes. With it, it allocates 6,504. |
| `InstalledCommandTest` | Stricter | It runs the real script beside a sample file, has a control, and requires the refusal. The case of the key's mode is in `TlsCommandTest`. |
| Commit dbf1d694 | Stricter | It adds cases and assertions. The four cases that moved to `LateGroupTest` are unchanged, and run at both feature levels. |
| `OverloadRecoveryTest` | Stricter | The deleted test's workload is in one that permits no takeover. |
| `CutoverLatencyTest` | Stricter | Every passing case keeps its bound, workload and seeds. Only an expected failure has longer pauses, and the earlier ones permit 3 misses instead of 12. An expected failure ends at its first miss, so its upper bound covers no later seed. |
| `OrderCreditTest` | Stricter | Its set-up moved to `SmallPartitionFixture` with the same values, and it has two more cases. |
| `JournalSimulationTest` | As strict | The seeds, steps and checks are unchanged. The added fault, a hung disk, gives each seed another schedule. Two scenarios are new. |
| `PostgresSinkIT` | As strict | `StallTolerantSettings` changes only its one migration. It kills sinks, the database and a feed as before, with the same comparisons, and also checks a privilege. |
| `IncidentLogTest` | As strict | It has the same samples, and expects one more field. |
| `OmittedGroupTest`, `CatalogGroupOutageTest` | As strict | One helper method of each moved to a shared class, with the same effect. |
| The reference matcher's fee remainder and `GATEWAY_LOST` | As documented | They follow docs/funds.md and docs/matching-rules.md, also before rules 5. `ReferenceComparisonTest` fails if the reference omits them. |
| `matcher.py` of promise-check | Incomplete; fixed | Its changes follow the rules, and apply only from version 5. But it ignored the `quantity` 1 of a `GATEWAY_LOST`, as did the checks of market data and elapsed time. After a restore they would have reported a correct cancellation, and accepted a grace period. `GatewayLostTest` and `ElapsedTimeCheckTest` failed without the fix. |
| `UpgradeIT` | Stricter | The return to 0.3.0 has the same steps and expected values, and CI still enables it, now by `BEACON_LEVEL_1_LAUNCHER`. The same steps also run with 0.4.0. |
| `TradeStatisticsTest` | Stricter | Both earlier workloads remain, and the expected failure now passes. It requires the last trade's sequence, not only its presence. A longer gap and a pair without trades are new. |
| `LeaderHealthTest.shouldReportPacketLossOnlyWithClosedSessionsAndAMajorityOfFollowers` | As strict, with one expectation reversed | A follower that left during the window had to cause a resignation, which was [the bug](bugs/zookeeper-leader-resigns-without-majority.md), and now must prevent it. Each negative case still differs from the positive one in one condition. The test does not cover the second count of the followers, after the measurement. |
| `ReaderFailuresIT.UNSERVED_PAIR_ID` | As strict | `UNSERVED` became the eleventh pair, so 10 stopped another pair's feed. No assertion or timeout changed. |
| `ImportRulesTest` | As strict | It has a rule and a differing value for the new `fileDigests`, and no other rule changed. `wrappedSecrets` is imported in a later step, which `SecretRotationTest` covers. |
| `OutcomeSubscriberTest` | Stricter | The earlier cases are unchanged. The two new ones differ only in how a connection ends, and expect opposite results. |
| `FailoverTest`, `ForgottenIdTest`, `UnstoredOrdersTest`, `RevokedSubscriberTest` | At least as strict | These are the verdicts of other readings. |
| `OutdatedClusterFileTest` | Incomplete; completed | Another reading found that it lacked the case before the finalization. That is now an expected failure. |

## Stalls in promise-check

A stall was only a figure, and a run passed with one of 21.8 s. The injector now records each fault's start and end, and a wait with over 5 s outside all faults is the violation `stall_without_fault`.
A resume that never completes counts too. Those seconds are summed, because the next fault follows a ready cluster at once. A stall that spans a few faults can therefore still pass.

In `overload` at a scale of 0.05 (seed 61001), the longest stall took 5.8 s, and at most 1.7 s of a stall were outside the faults.
