# The replica's commit path

## Problem

A replica's event loop slept up to 200 µs between rounds, and each batch took two wake-ups: of the sync thread, and of the
event loop afterwards. A stalled sync must not block reads or heartbeats.

## Options

`JournalBenchmark` with 320,000 entries/s on 40 pairs. The variants alternated every 250 ms within each of three 15 s runs.
Latency includes the generator's 250 µs timer. Cores are those of all three replicas, in the last two runs.

| Variant | p50, µs | p90, µs | Cores |
|---|---|---|---|
| Sleep; the sync thread blocks between batches | 1026, 947, 1011 | 1288, 1166, 1352 | 2.56, 2.64 |
| No sleep | 987, 912, 966 | 1207, 1115, 1283 | 2.47, 2.55 |
| No sleep; the event loop syncs | 955, 884, 925 | 1205, 1118, 1277 | 1.70, 1.74 |
| Sleep; the sync thread polls and yields | –, 861, 907 | –, 1067, 1238 | 2.86, 2.93 |
| No sleep; the sync thread spins | 864, 818, 871 | 1074, 1024, 1232 | 2.74, 2.79 |
| No sleep; the sync thread polls and yields | –, 825, 858 | –, 1018, 1112 | 2.69, 2.79 |

I expected the sync on the event loop to be fastest, but in that benchmark it was only the cheapest. The polling thread was chosen, and
was then never enabled: `JournalStorage` kept calling `createWorker`.

## In the cluster

`slice` at its peak, with the variant changed every 2 s within one run, on a host with 2.7% steal time. Cells are medians of three
seconds, so they are rough. Cores are those of the three replicas' event loops and workers.

| Variant | Sync p50, ms | Commit p50 | Client p50 | Cores |
|---|---|---|---|---|
| The sync thread blocks between batches | 0.52 | 1.57 | 3.8 | 2.17 |
| It polls | 0.46 | 1.57 | 3.9 | 2.41 |
| The event loop sleeps until the sync ends, for at most 1 ms | 0.66 | 1.57 | 3.5 | 1.99 |
| Both | 0.59 | 1.70 | 3.9 | 2.35 |
| **The event loop syncs** | 0.33 | 1.18 | 2.9 | 1.48 |

With 25 busy threads on the machine, a wake-up often waits for a core, which the benchmark did not show.

`O_DIRECT`, with `fdatasync` or `O_DSYNC`, was not adopted. Three writers of 3 KB had a p50 of 179 to 235 µs against 239 to 247 on one machine, and
333 to 351 against 345 to 352 on another. That is about 0.04 ms per commit, and not every file system supports it.

## Choice

The event loop syncs (`InlineWorker`). If a sync takes over 3 ms, a standby thread runs the event loop until it returns. Node logic and the
simulator still see a `Worker`. The standby threads cost 0.06 cores in all.

| Rejected, and not built | Why |
|---|---|
| A second event loop for reads | It would share every log with the first, outside the simulator |
| Inline only while recent syncs were fast | The first stalled sync blocks everything |

Netty lets an event loop's thread be set only once, so `InlineWorker` writes that private field. `InlineWorkerTest` fails if a new version renames it.

## Power loss

A batch is still one write and one `fdatasync`. One machine with all three replicas lost power twice under 32,000 commands/s (in the first case with its disk
limited to 1,000 operations per second). In the same run a backup was taken, and a replica moved to another machine. The 6.6M commands had no
violation, and all four pairs replayed identically.

## Not explained

Some `slice` runs had syncs of 15 to 35 ms on two replicas at once. Block tracing was not available. The disk's counters were sampled in one run, with 15% steal time:
the device never went 12 ms without completing a flush, and no gap of over 7 ms contained a discard.

| Fault of one replica | Longest gap in results, ms: that run | 8 cores, 4 pairs |
|---|---|---|
| 10% of a CPU | 12 | 20 |
| Paused for 2 s | 17 | 14 |
| Killed | 22 | 17 |

Before any fault, single commits in those runs took up to 24 and 12 ms.
