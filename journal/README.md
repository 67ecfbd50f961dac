# Design decisions

Each note has the problem, the options that were tried with their numbers, and the choice. A note describes the code of its time.
[`bugs/`](bugs) has one note for each defect.

## Migration and control

- [Leaving a slow member](slow-members.md)
- [Handoff: probes, one append, and no holding](handoff.md)
- [Throttling a pair during catch-up](catch-up-throttle.md)
- [Deciding when to move a pair](migration-policy.md)
- [One cost function for placement](placement-cost.md)
- [Relieving a saturated partition](relief.md)
- [Recovery after an owner is killed: standbys and takeover targets](standby-placement.md)
- [The replay of standbys beside owners](standby-replay.md)
- [Failure detection in the coordinator](failure-detection.md)
- [Partial network cuts](partial-cuts.md)
- [Judging a fault from a majority's view](majority-view.md)
- [A pair that crashes its partitions](quarantine.md)
- [Snapshot capture and encoding](snapshot-encoding.md)
- [Snapshot transfer](snapshot-transfer.md)
- [A move must repay its cost](move-gain.md)
- [Telling a busy partition from a stopped one](process-probes.md)
- [Evacuating a starved partition](evacuation.md)
- [Draining a partition whose host withholds its cores](starvation-drain.md)
- [Zones](zones.md)
- [When ZooKeeper's leader resigns](bugs/slow-zookeeper-leader.md)
- [A zone's loss and return on one machine](zone-return.md)
- [Failover with thousands of pairs](failover-at-scale.md)

## Matching

- [Records that can grow](continuation-records.md)
- [Book layout](book-layout.md)
- [Commands whose time grew with the book](bounded-commands.md)
- [Matcher and replay speed](matcher-speed.md)
- [Changing a pair's rules](pair-rules.md)
- [The partition as stages](partition-stages.md)
- [A partition's memory budget](partition-memory.md)
- [Trying each memory budget at ten times its size](memory-budgets.md)
- [Funds](funds.md)
- [Call auctions](auctions.md)
- [What a change of trading status costs other pairs](status-changes.md)

## Journal and catalog

- [A shorter commit, and one interval between rounds](commit-latency.md)
- [Checkpoints in the redundancy](checkpoint-redundancy.md)
- [Backups and replacements that do not grow with age](archive-store.md)
- [Moving a log between journal groups](log-moves.md)
- [Journal replication: lagging replicas copy from their peers](journal-replication.md)
- [Journal storage: one write-ahead log, rewritten by pair](journal-storage.md)
- [The replica's commit path](commit-path.md)
- [One partition round per commit](commit-clock.md)
- [Compact entries](entry-encoding.md)
- [The tail of fdatasync](sync-latency.md)
- [Reporting and restoring a replica's redundancy](replica-redundancy.md)
- [Cuts between journal replicas](replica-relay.md)
- [Backup, offload and moving a replica](journal-operations.md)
- [Derived data after the journal has lost entries](lost-entries.md)
- [The catalog in the journal](catalog-log.md)
- [Cluster identity](cluster-identity.md)
- [Changing members and the secret of a running cluster](operator-changes.md)
- [A one-way import instead of merging catalogs](catalog-import.md)
- [One feature level, and snapshots that outlive a release](feature-level.md)
- [A rolling upgrade, and its check with two builds](rolling-upgrade.md)
- [Voting with one peer after a restart](restart-mark.md)
- [Proving that a backup is complete](backup-proof.md)
- [Restarting a cluster with thousands of pairs](cluster-restart.md)

## Sessions and admission

- [One admission window](admission-window.md)
- [Session handoff and per-pair result order](session-handoff.md)
- [One admission controller](admission.md)
- [Gateway admission and fairness](gateway-admission.md)
- [What real overload found](overload.md)
- [Refusing orders for a pair that cannot commit](commit-evidence.md)
- [Login generations and resume](login-generations.md)
- [Ordering logins that have no attempt number](login-order.md)
- [Ending a lost login](lost-logins.md)
- [Gateway failover: closing sockets, warming up, and choosing a gateway](gateway-failover.md)
- [Reconnect bursts: a time budget for connection set-up](reconnect-bursts.md)
- [Orders of a revoked key](key-revocation.md)
- [Durable FIX sessions](fix-sessions.md)
- [FIX session memory](fix-session-memory.md)
- [A FIX logon on a slow network](fix-slow-logon.md)
- [How a FIX session notices that its log was rolled back](fix-histories.md)
- [WebSocket: Netty's decoders on the environment's connections](websocket.md)
- [Commands for all pairs, recent fills and the drop copy](trader-features.md)
- [A pool of order credits for each partition](credit-pool.md)
- [A grace period before cancel-on-disconnect](grace-periods.md)
- [Deadlines as part of the log](deadlines.md)

## Feeds

- [Measuring the lag of the sink](sink-lag.md)
- [The link from an owner to the feeds](feed-link.md)
- [Feed storage](feed-storage.md)
- [Subscribers of a feed that regenerates](feed-regeneration.md)
- [Market data: follow the journal, publish absolute totals](market-data.md)
- [Exports](export.md)
- [When an export is complete](export-completeness.md)
- [How a cursor identifies its history](cursor-history.md)
- [One identity for each journal group's history](history-identity.md)
- [The PostgreSQL sink](postgres-sink.md)
- [The REST API and the account stream](rest-api.md)

## Runtime and operations

- [Running only beside 0.5.0](oldest-running-level.md)
- [Transport: node logic on the event loop, with pooled buffers](transport.md)
- [Shared links and the write budget](shared-links.md)
- [A budget for accepted connections](connection-budget.md)
- [Security: one secret, a handshake below the frames, and the JDK's TLS](security.md)
- [Recorded limits of access control](security-limits.md)
- [JVM options: ZGC, huge pages for direct memory, no avoidable safepoint](jvm-options.md)
- [Keeping the warm-up's compiled code](warm-code.md)
- [Many processes on one machine: scheduling groups and batch intervals](scheduling.md)
- [Pinning busy threads to cores](cpu-affinity.md)
- [Monitoring without touching the order path](monitoring.md)

## Speed and scale

- [Where the time goes: version 0.5.0 at full size](full-size.md)
- [Causes of the latency and refusals on separate machines (0.5.0)](full-size-causes.md)
- [The order path of `slice`: limits and redesigns](order-path-limits.md)
- [One frame per shard and round](link-rows.md)
- [Measuring on one machine what separate ones do](benchmark-measurements.md)
- [The gateways' CPU time in a sell-off](selloff-gateways.md)
- [Measurement log](measurements.md)
- [Where the time goes](time-breakdown.md)
- [Latency of `slice`: sockets, wake-ups and synchronized work](latency.md)
- [A gateway's CPU time](gateway-cpu.md)
- [A second thread for a shard's client writes](send-thread.md)
- [Capacity of one pair with a deep book](capacity.md)
- [The whole venue](venue.md)
- [Load generator](load-generator.md)
- [Fencing only the pairs that a session uses](session-pairs.md)
- [Small books](small-books.md)
- [Partitions and gateways visit only active pairs](idle-pairs.md)
- [Idle journal logs](idle-logs.md)
- [Feeds with thousands of pairs](feed-scale.md)
- [Thousands of pairs that wait at once](waiting-pairs.md)

## Verification

- [Independent tests during the development of 0.6.0](independent-tests-0.6.0.md)
- [Whole-cluster simulation](simulation.md)
- [The liveness check without its exclusions](liveness-check.md)
- [The history checker](history-checker.md)
- [Independent check](independent-check.md)
- [The checks of release 0.5.0](release-0.5.0.md)
- [Fault injection into real processes](fault-injection.md)
- [Causes of flaky and hanging tests](flaky-tests.md)
- [Tests that were loosened between 0.1.0 and 0.2.0](restored-tests.md)
- [Checks that were loosened for 0.4.0 and 0.5.0](restored-checks.md)
- [Safety review](review.md)
- [Design review](design-review.md)
- [The caveats and contradictions of release 0.4.0](caveats-and-contradictions.md)
- [Suspicions about the catalog that are not bugs](suspicions-catalog.md)
- [Settled suspicions about the coordinator](suspicions-coordinator.md)
- [The catch blocks of the FIX gateway](suspicions-fix.md)
- [Suspicions about the journal that are not bugs](suspicions-journal.md)
- [Settled suspicions: timestamps](suspicions-matching.md)
- [Suspicions about resumes and subscribers that are no bugs](suspicions-resume-and-subscribers.md)
- [Suspicions about the runtime, memory and storage that are no bugs](suspicions-runtime-and-storage.md)
- [Bug scripts that need the confirmation of a restore](adapted-scripts.md)
