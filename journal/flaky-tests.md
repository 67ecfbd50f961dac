# Causes of flaky and hanging tests

| Test | Cause | Change |
|---|---|---|
| `WebSocketFailoverIT` | It failed in 1 of 6 runs on a busy machine (seed 400110993). The killed gateway had no session, so there was no second login. | It kills both gateways in turn. |
| `ConnectionBurstTest`, `ClientWriteBacklogTest` | A stall of the thread lengthened the next time slice, and the clients raced with the event loop. | The slices use a simulated clock, and the loop is blocked during a burst. The limits are unchanged. |
| `GatewayWarmUpTest` | A retry hid [a bug](bugs/gateway-warm-up-without-ack.md). | No retry |
| `WebSocketClientsIT` | It retried a connection, because the status could still describe the killed feed. It read a process's output without a timeout. | It waits until the kill is reported, and for the process's exit. |
| All system tests | A timeout only interrupted the test. Detached nodes outlived the test JVM. `PairRulesIT` timed out before the cluster's start did. | Timeouts use a separate thread, and a shutdown hook stops the nodes. |
| `CatalogSizeIT` | It slept for 5 s after a revocation. | The response now confirms the revocation. |
| `LostEntriesIT` | It slept for two flush intervals. | It waits until the feed's files have the last ack. |
| `CrashIT` | Its nine faults had to fit into 50 s of load, and did not at a load average of about 200 on 32 cores. Their order depended on threads that started 1 s apart. | The load lasts at least 50 s, and until the cluster is ready after the last fault (`max_extension_seconds`). Each step waits for its predecessor. Every fault must recover; [the simulator bounds the time](#time-bounds-in-tests-of-real-processes). |
| `CoordinatorServerTest` | A ZooKeeper member that had joined late [replayed a log with a gap](bugs/zookeeper-replays-log-with-gap.md). | Such a member does not start. The test is unchanged. |
| `.ci/run` | A low limit of open files failed `ConnectionFloodIT` late, and npm could revalidate cached packages. | It checks the limit first, and prefers npm's cache. |

`SecretWatcher` now logs a `RuntimeException` and continues. `FixIT` fails if a gateway has logged an exception of a FIX session.

## Unchanged

- `TranscriptTest` and `BitstampIT` are skipped without their data, which the repository cannot contain.
- Property tests and `bench` draw a seed, and print it. A failing seed is a defect, as [one was](bugs/bench-preload-exceeds-account-limit.md).
- `SimulationTest` is deterministic, so it can lose a required event only with a change of the code.
- `WarmUpCluster`, `StoredSession` and `FixConnection` log the exceptions that they catch, and `MemberLookup` logs an unreachable coordinator.
- `AdminServer` and `DirectSocket` do not log a peer's reset by default, because anyone who can connect could fill the log. `ArchiveReader` leaves the
  preceding file's damage to that file's own check.

## `LostEntriesIT` used a leader whose session had expired

The test paused the only coordinator beyond its ZooKeeper session timeout, resumed it, and took a successful `key list` as proof of a leader. After a pause of 10 s,
the old leader still answered for 0.2 s, and the next term began at 0.45 s, in two runs each of 0.3.0 and 0.4.0. A write in flight at 0.2 s gets "the
coordinator lost its leadership", which is true, and which `journal accept-loss` once printed in this test. The test now restarts the paused coordinator.

## Time bounds in tests of real processes

`WebSocketFailoverIT` failed on a busy machine: its migration ended with `HANDOFF_UNCONFIRMED` after 400 ms, with no violation. The system was right. A source that gets no
confirmation in `handoff_timeout_millis` takes its pair back, and the test required the first attempt to complete. The test's scenario, with pauses of 0.7 s, showed which stalls abort
a migration (one run of each):

| Paused | Default settings | Timeouts of 30 s | Those, and no standby |
|---|---|---|---|
| The journal's quorum, at the cutover | `HANDOFF_UNCONFIRMED` after 450 ms (without a standby) | Not run | Completed after 798 ms |
| The source, at the start | Not run | Taken over by the standby | Completed |
| The target, at the cutover | Taken back by the source | Taken back | Taken back |

The tests that require a completed migration now use `StallTolerantSettings`, the last column, with unchanged assertions. `CrashIT`, `MigrationIT` and the upgrade check keep the defaults, and migrate to standbys. A second reader asked for that in `MigrationIT`,
the only test of real processes that requires an automatic migration under a surge, so a stall can still fail it.
No setting prevents the last row: a pause of the target's whole process for about 100 ms, inside the cutover, while commands wait. A retry in the tests would cover it, but would also hide a first attempt that always fails.

`CrashIT` required its nine faults and their recoveries to end within 50 s of wall-clock time. It now requires each to recover. `HandoffFaultTest` allows 2.6 s of simulated time for each phase,
participant and fault, and `RecoveryCheck` 9 s for the rest. The upgrade check's grace period and drain timeout, both 30 s, were time bounds too, and are now 60 s and 120 s.

## An expected failure that depended on one seed in 3,000

`CutoverLatencyTest.shouldMeetBoundOnASourceThatStaysSaturatedWithACpuQuota` searched 3,000 seeds for a miss with pauses of 20 ms. After unrelated changes of the schedule, one seed missed on one commit
and none on another, which failed the build after 22 minutes. The bug is a wait for two pauses, and with 20 ms that reaches 50 ms only rarely. The test now has pauses of 24 ms, with which seed 5 had a p99 of 55 ms.
The pauses of 20 ms stay in `shouldRarelyMissBoundOnASaturatedSourceWithACpuQuota`, which now permits 3 misses in 200 seeds instead of 12.

## A port that has stopped listening

`EnvironmentContract.shouldRefuseOnlyNewConnectionsUntilItListensAgain` failed once with the JDK's transport on a busy machine. The JDK closes a registered socket only in its selector's next round,
so one more connect succeeded. With real sockets, the test now waits for the first refusal, and requires the next one. That cause was inferred from the code.
