# Suspicions about the runtime, memory and storage that are no bugs

Settled by a model's reading of the code, unless a row names a test.

| Suspicion | Reason |
|---|---|
| `NettyConnection.handleException` swallows an exception after a partial change | It logs the exception and closes that client, whose `onClose` ends the session; an `Error`, or any exception on a link between nodes, ends the node. The owner fences and deduplicates commands, so a gateway's state decides no outcome. The simulator fails every run with such an exception, and no input is known that causes one. Ending the node instead would let one client end all gateways. |
| A market data subscription had only heartbeats for 4.9 s | `PublishedBook.checkStale` ends it 2 s after the book last matched a journal quorum. Longer silence means that the pair committed nothing, as during a takeover, or that the book was still loading, for which the docs allow `timeout_seconds`. The original run was not repeated. |
| A restarted partition dropped a full book while loading it | A loading standby is charged its whole size from its first chunk, and is dropped if 1.25 times that does not fit beside the other copies. Alone on an equal partition, that needs a book far above its limit, which was [a bug](bugs/price-levels-exceed-memory-limit.md). `MemoryLimitTest.shouldTakeAFullPairOverOnAPartitionWithTheSameLimit` loads one at its limit. |
| `hasMemoryForCopy` uses the current size, but loads an older checkpoint | A `PageTable` returns pages only when its state closes, and a snapshot keeps all of them, so an older state is not larger. The check only avoids futile work: `PageAccounting` ends a replay in the round in which the used pages exceed the budget. |
| `Snapshot.copyPagesAhead` enlarges the page pool | It takes only free pages. The growth came from [the reserve](bugs/page-reserve-exceeds-budget.md). |
| `PairReplica.canQueueEntries` has no budget with many copies | An empty queue returns its chunk, and a budget of 0 still admits one batch whenever all entries are applied. |
| `StorageLoader.loadNewestArchive` retries without a limit | A read error counts as damage after 20 attempts. A file that cannot be opened is retried and reported, because a wrong permission on all replicas must not discard their files. |
| A slow relay never catches up | The read timeout doubles until a response arrives. `ReplicaRejoinTest.shouldCatchUpThroughARelayThatIsSlowerThanTheFirstReadTimeout` recovers 100,000 entries with a round trip of 150 ms. A read has 4,096 entries, so a busier pair stays behind until a link to a peer returns; `status` reports that replica. |
| "Behind its peers" outlasts its cause | Each timer run removes a lag whose newest target is held, and `holdsEntry` also accepts entries whose epoch is forgotten. |
| `ArchiveReader.indexCache` is stale after a remount | The same volume has the same files, and a repair evicts the index. With any other file, the block's checksum fails, and the reader uses another replica. |
| `ReadServer.serveWaitingReads` lacks an `isSkipping` check | Skipped entries count as archived, so the read goes to the archive, finds no file and fails. The reader uses another replica, as after that check. |
| `SharedListener.ACCEPTOR` ends silently | Netty passes a handler's exception to `exceptionCaught`, which logs it and accepts again. Binding catches its own, and `OutOfMemoryError` on the heap ends the process. |
| `SecretWatcher` or `ZooKeeperMonitor` ends silently | Their file, decoding, name lookup and TLS errors are `IOException`s, which both catch. The one listener that can fail, ZooKeeper's restart, ends its node. |

## Heap with ten times the pairs

One run had 4,000 pairs on four partitions, 15,000 binary sessions on one gateway, and default heaps. It was stopped after the logins and a few
seconds of load, without a history check. No node ran out of memory. After its last collection, a partition held at most 100 MiB, a feed 376,
the gateway 109, the coordinator 81 and a replica 48. One replica had allocation stalls.

## WebSocket, FIX and feed connections

One run each on real processes, with one gateway shard or one feed, 400 pairs, no TLS and no history check. The open-file limit was 20,000, so
ten times a gateway's 3,000 sessions was not reached. The heap is the live total of `jcmd GC.class_histogram`.

| Load | Heap limit, MiB | Result |
|---|---|---|
| 17,000 WebSocket sessions, which then cancel on all pairs at once | 960 | 97 MB, then 195 MB; 16,475 were closed |
| 4,000 FIX logons. The 2,048 admitted cancel on all pairs, place 400 orders, and leave lists and resends unread | 960 | At most 488 MB; 346 were closed |
| The same with 2,200 logons | 256 | At most 163 MB; 1,459 were closed |
| The same on 4,000 pairs | 960 | 352 MB during the mass cancels; the run timed out before the orders were complete |
| 8,000 drop copies of all pairs, which subscribe repeatedly while the owner is paused | 1,024 | 81 MB |
| One subscriber to 400 books, with 128 MiB of direct memory | 256 | 105 MB |
| Market data clients that leave lists of 4,000 pairs unread | 1,024 | The feed ran for 6 minutes at its output budget, until the run timed out |

Other runs found three bugs: [replay buffers](bugs/replay-buffers-exceed-memory.md), [unsent output](bugs/unsent-output-exceeds-memory.md) and
[queues](bugs/session-queues-keep-capacity.md).

## `memory-limit`, `crash` and a full migration history

A model ran these on 32 cores with a load average of 30 to 120, so they say nothing about latency. Each run had no violation and no
unresolved command. The first run of each scenario used 54e1128; the others had [the fix](bugs/full-book-migrates-repeatedly.md) that it led to.

| Scenario | Seed | Commands | Notes |
|---|---|---|---|
| `memory-limit` | 307076393 | 33M | 12 migrations |
| `memory-limit` | 307076393 | 34M | 1 migration, to the spare |
| `crash` | 238748572 | 184M | The load ended after 48 of the 81 faults |
| `crash --scale 0.25` | 840235575 | 33M | The load ended after 67 faults |
| The same with only the last 14 faults, at twice their intervals | 25532847 | 10M | All were injected |

- **The 59,577 unresolved commands of `memory-limit` on 8a63c3d (K29)** did not recur. The generator lagged by at most 2.2 s at p99, within its drain timeout
  of 8 s. That fits [the earlier explanation](memory-budgets.md#memory-limit-with-too-few-cores); the original data no longer exists to prove it.
- **The report without a migration, of seed 307076393 (K29),** did not recur. In the first run the preload made the pair hot, and it moved 0.4 s before
  the load began. The cause in the old run is not established.
- **With `migration_history_count: 5000`, migrations are slow but do not stall.** 16 clients requested 9,008 in 212 s. The rate fell from 117/s to
  about 31/s as the history filled, and then stayed there. No pair waited 1 s between two.
- **`another member listens`, with `actualMember=journal-0`, at a restarting gateway's address** is harmless. The warm-up's temporary replica uses
  that port, and the handshake refuses it.
