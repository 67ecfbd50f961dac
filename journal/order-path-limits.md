# The order path of `slice`: limits and redesigns

Release 0.5.0 (a42c132e), on idle 32-core EPYC virtual machines. Latencies are the hot pair's, in ms. Figures are measured unless marked as estimated. The changes were prototypes; later notes say which were built.

## Result

**No design that was tried reaches 0.84 ms and halves the CPU time; none in Beacon reaches either with this load.** A C program with the same hops takes **1.17 ms and 11.1 cores**. That is the roofline, not 0.42.

Five small changes lower the p50 from 2.6–2.8 to **1.61**, and the worst second's p99 from 9 to **4.6–6.0**, for one more core, in two runs each. Two of them fix defects.

## Where the time goes

One command in 64 had timestamps in every process. Cells are mean µs of the middle half, at 0.1% steal time. The model's are means of all commands.

| Hop | 0.5.0 | Changes 1–5 | C model |
|---|---|---|---|
| The generator sends late | 106 | 79 | 74 |
| Client to gateway | 117 | 104 | 98 |
| Gateway to partition, **with the wait for `CommitClock`** | 399 | 174 | 77 |
| Sequencing | 72 | 35 | 664 for five rows |
| **Waiting for the replica's previous batch** | 526 | 278 | |
| The replica reads, and writes the mark | 114 | 53 | |
| **Write and `fdatasync`** | 465 | 306 | (326) |
| Second mark, and acknowledgement | 161 | 126 | |
| Reading the next commands, matching, encoding | 376 | 155 | 151 for two rows |
| Partition to gateway | 141 | 125 | |
| Waiting for the session's earlier acks | 81 | 16 | 6 |
| Gateway to client | 187 | 139 | 125 |
| Sum | 2,745 | 1,590 | 1,195 |

- **The sync counts about four times.** A command waits for the clock, for a whole running batch, and for its own. A sync of 120 µs instead of 465 lowers the p50 by 1.5 ms.
- **Replicas share the disk.** A sync takes 0.14–0.19 alone and 0.29–0.33 with three writers.
- **Wake-ups cost about 0.4**, which is what spinning in every event loop saves.

### Two defects

**The restart mark adds a disk write to every sync.** `TmpfsRecord` calls `truncate`, which reads the file's size, and then writes. In a small C program, `fstat` and a write on tmpfs raise the log's device requests per sync from 2.03 to 3.00, and its duration from 113–125 to 178–214 µs. The inferred cause: Linux then advances its file timestamp clock, so ext4 without a journal writes the log's inode each time. Other file systems may gain less from the fix.

**A replica can stay one batch behind.** If a completion seals a batch, `EventLoop.runIterations` reads again before it syncs. That input waits for an extra sync, and causes the same again. With a 100 µs clock, that hop took 337 µs without the fix and 100 with it, in separate runs. This hid the gain of a shorter clock.

## The roofline

`tools/order_path_floor.c` has 6,000 connections, 317,000 commands/s, 8 shards, 5 partitions and 3 replicas, without feeds or checkpoints. Steal time was 0 to 1.6%. Cores exclude the clients. Beacon's same three roles use 11.7. The program in `tools/` keeps only the first row's variant.

| Model | p50 of three runs | Cores |
|---|---|---|
| **Blocking, `fdatasync`, no clock** | 1.17, 1.16, 1.21 | 11.1 |
| Commit clock | 1.69, 1.72, 1.69 | 8.5 |
| `O_DIRECT` and `O_DSYNC` (the disk has no FUA) | 1.06, 1.20, 1.09 | 11.1 |
| The same, 2 writes in flight | 1.12, 0.98, 1.10 | 12.8 |
| The same, 4 in flight | 1.21, 1.15, 1.18 | 12.7 |
| io_uring gateways: multishot receive, batched send | 1.10, 1.15, 1.19 | 10.8 |
| Every thread pinned and spinning | 0.83, 0.91, 1.08 | 14.3 |
| Private disks, simulated by 120 µs of spinning | 0.74, 0.72, 0.75 | |
| Both of the last two | 0.58, 0.60, 0.63 | |
| 4 shards | 2.23, 2.03, 2.81 | 6.9 |
| 60 connections, 2 shards, rounds of 250 µs | 1.54, 1.49, 1.60 | 4.8 |

The model's gateways take 6.2 cores and Beacon's 6.8. Their cost is TCP's, so rewriting them saves at most a tenth.

## Each change by itself

Variants alternated in random order every 300 ms at the peak, 15 to 18 periods each. Changes are relative to the unchanged path in the same run.

| Run | Steal | Unchanged p50 | Cores |
|---|---|---|---|
| A | 0.2% | 2.78 | 12.7 |
| B | 0.3% | 2.88 | 13.0 |
| C | 1.2% | 3.24 | 13.5 |

| Change | Run | p50 | Cores |
|---|---|---|---|
| **Mark stored through a mapping** | A, B, C | **−0.56, −0.65, −0.48** | 0 to +0.3 |
| No read between seal and sync | C | −0.13 | +0.2 |
| No commit clock | A | −0.53 | +2.1 |
| Clock of 250 µs | B | −0.28 | +0.6 |
| One core per event loop, the generator's included | A | −0.36 | +0.3 |
| The event loop matches up to 1,024 entries | A | −0.08 | −0.1 |
| Publishing before reading | A | −0.19; +0.08 after the mapping (B) | +0.1 |
| Matching during the commit, first version | A | 0.00 | +0.4 |
| The same, releasing outcomes with the next append | B | −0.20; −0.01 after the mapping | −0.1 |
| Partitions and replicas spin for 1 ms | A | −0.22 | +2.8 |
| All event loops spin | A | −0.43 | +4.1 |
| No `RoundPacer` | A | −0.04 | +0.1 |
| The generator's timer at 50 µs | A | −0.04 | +0.4 |
| The third replica syncs 2 ms late | A | +0.09 | −0.1 |
| Gateway rounds of 500 µs | A | +0.53 | −0.9 |
| Simulated private disks (not durable) | A | −1.53 | |

Three further runs had one setting throughout:

| Setting | p50 | With the mapping | Cores |
|---|---|---|---|
| No sync except the log's | 2.76 | 2.08 | 12.9 |
| The same with `O_DIRECT` and `O_DSYNC` | 2.53 | 1.98 | 12.5 |
| 60 connections, one shard per gateway | 2.83 | | **7.2** |

The second had a p99 of 60 and 79 ms in two variants, which is unexplained. Two earlier runs, with periods of 3 s and 5 and 10% steal time, decided nothing.

## Whole runs

All verified without a violation. Pinning began at second 10. The worst second is that of any population.

| Variant | Steal, % | Settled p50 | Worst second's p99 | Cores |
|---|---|---|---|---|
| Unchanged | 0.1, 0.3 | 2.59, 2.80 | 8.6, 9.1 | 13.0, 13.1 |
| Unchanged | 6.1, 6.4 | 3.70, 5.79 | 23.7, 19.8 | 13.1, 13.4 |
| Timestamps only | 0.5, 1.3 | 2.94, 3.09 | 9.6, 13.2 | 13.2, 13.2 |
| JDK 25 | 3.3 | 3.42 | 18.6 | 13.1 |
| JDK 25, compact headers, timestamps | 0.5 | 2.78 | 9.3 | 13.0 |
| Mapping and `O_DIRECT` | 2.9 | 3.20 | 12.6 | 13.5 |
| Changes 1 and 2 | 0.1, 0.1 | 2.21, 2.13 | 11.7, 10.8 (worse) | 13.2, 12.9 |
| Changes 1, 4 and 5, no checkpoints | 0.3 | 1.90 | 6.7 | 12.7 |
| **Changes 1–5** | 0.1, 0.1 | **1.61, 1.61** | **6.0, 4.6** | 14.2, 14.0 |
| Plus no clock, spinning, early matching, `O_DIRECT` | 0.0 | 1.15 | 12.9, during the move | 17.0 |

A second, independent comparison of changes 1 to 3 ran `slice` alternately on a contended host. The settled p50 was 21.0, 26.4 and 14.3 unchanged, and 11.6, 9.9 and 7.9 with them.
The worst second was 70, 80 and 55, against 36, 64 and 36. The steal time was 22 to 32% against 19 to 23%, which may be a cause or an effect.

## The worst second

At 0.5% steal time, 1,409 of 62,099 samples exceeded the median by 3 ms. Matching was the slowest hop for 42% of them, and the wait for earlier acks for 25%.

| Coincided with, in the role of the slowest hop | Share |
|---|---|
| **A wait of over 2 ms for a core** | 58% |
| Any page fault | 11% |
| A migration | 7% |
| A collection or safepoint | 3% |
| A deoptimization (JDK 25's run) | 2% |

Changes 1–5 leave 225 and 54 such samples. In whole runs, worst seconds above 15 ms occurred only with over 3% steal time. Nodes allocate 260 bytes per command, but gateways never collected, so removing allocation was not prototyped.

## One pair's capacity

| `capacity` | Steal, % | First refusals at | Best second afterwards |
|---|---|---|---|
| Unchanged | 0.8 | 1.8M/s | 2.98M/s, p99 23 |
| Prototype build, options off | 0.1 | 2.6M/s | 3.05M/s, p99 22 |
| JDK 25, compact headers | 0.1 | 1.8M/s | 2.60M/s, p99 16 |
| No checkpoints | 0.5 | 2.2M/s | 2.62M/s, p99 18 |

So 1.8M/s reflects transient stalls, whose cause was not found; they also occur without checkpoints. Above 2.6M/s, matcher and event loop were both 93% busy. No gain in capacity was shown.

## The changes by gain

| | Change | Gain in p50 | Note |
|---|---|---|---|
| 1 | Mapped restart mark | 0.5–0.65 | |
| 2 | No read between seal and sync | 0.1, and it enables 3 | |
| 3 | `CommitClock` timeout of 100 µs | 0.4–0.5 after 1 and 2, for 1 core | |
| 4 | The event loop matches up to 1,024 entries | Under 0.1; aimed at the tail, and not separated from 5 | Not checked with `choke` |
| 5 | Optional pinning, from commit 058a5955 | 0.25–0.36, and the tail | It lost earlier under steal time |
| 6 | A private disk for each replica | 0.7–1.5, simulated | A matter of deployment |
| 7 | Many sessions on one connection | None; 43% less CPU time, modeled by 60 sessions | It changes the scenarios' load |

The prototypes of changes 1 and 2 passed `TmpfsRecordTest`, `InlineWorkerTest` and `RestartMarkTest`, and had no fault test. With change 1, a deleted mark returns within a second instead of one batch, and a kill during the store leaves an invalid checksum.

**Not worth building:**

- **io_uring.** The kernel allows it, but it saves 5% of the gateways' time in C. It was not built in Java.
- **Writes in flight, and `O_DIRECT`.** They gain about 0.1.
- **JDK 25.** Its difference is within the noise.
- **Matching before the commit.** It gains 0.04 after changes 1–5, and breaks invariant 2. A fenced owner would have to discard or roll back its book. Snapshots, checkpoints and state hashes would each have to wait for the commit.

Wrong guesses: the pacer and background writes cost nothing measurable, and keeping idle vCPUs from halting made the model slower (1.34 and more).

The lowest p50 and the lowest CPU time exclude each other: 1.2 ms needs 17 cores, and 37 µs per command instead of 41 costs 0.5 ms.
