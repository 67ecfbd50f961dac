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
| **No sleep; the sync thread polls and yields** | –, 825, 858 | –, 1018, 1112 | 2.69, 2.79 |

## Choice

I expected the sync on the event loop to be fastest. It is the cheapest, but its socket work then lies between two syncs
instead of overlapping one, and a stalled sync would need a second thread for reads. To repeat that row, call
`writeSealedBatch` and `onBatchWritten` from `JournalStorage.writeBatch`.

The sync thread therefore stays. It polls for at most 200 µs, and only while batches follow each other closely. The sleep saved
no CPU, because a sync already collects a batch. A machine with fewer than 6 cores for each further replica keeps the sleep and
does not poll. A batch is still one write and one `fdatasync`.

Not built: a sync thread that takes the next batch itself, without waiting for the event loop to seal it.
