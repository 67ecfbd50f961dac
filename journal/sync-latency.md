# The tail of fdatasync

## Problem

Each journal replica had 1 to 4 syncs of 3 to 8 ms per second at the base load, although the disk's p99 for three writers
was 0.57 ms. The first guess was Beacon's own background writes. That guess was mostly wrong.

The machine is a 32-core VM with one virtio queue and ext4 without a journal, mounted with `discard`. Its kernel has a
4 ms tick and no kernel preemption. Builds at idle priority ran on 8 of the cores, and the host has other tenants.

## The disk alone

Three threads each wrote 4 KiB to a pre-written file and called fdatasync, for 1.5 s per row.

| Writes | Syncs | p50, ms | p99 | p99.9 | Longest |
|---|---|---|---|---|---|
| Buffered | 11,561 | 0.23 | 0.44 | 0.58 | 1.1 |
| `O_DIRECT` | 12,047 | 0.22 | 0.42 | 0.90 | 1.7 |

`O_DIRECT` gains nothing, and was not adopted. Segments are already recycled.

## Inside a cluster

`perf` recorded every fdatasync and block request of `correlated` (seed 772201729). In 14 s at 72,000 commands/s, 476 of
87,142 log syncs took over 2 ms. During 344 of them no background write ran and no request was slow, while the device kept
serving other requests. Only 5 of the log's writes and 6 flushes took over 2 ms on the device.

The table gives the time in which two replicas would make an entry durable, computed from that trace for an arrival
every 0.2 ms.

| Background write within 1 ms | Share of the time | p50, ms | p99 |
|---|---|---|---|
| None | 92% | 0.42 | 1.9 |
| Archive or segment preparation, 256 KiB | 4% | 0.53 | 1.9 |
| Feed, 512 KiB | 1.6% | 0.65 | 1.6 |
| Checkpoint, 256 KiB | 1.5% | 0.53 | 1.4 |
| Deletion of a checkpoint | 0.06% | 0.99 | 3.2 |

The paced writes add 0.1 to 0.2 ms to the median and nothing to the tail. At 1.2M commands/s the p99 was 4.7 ms with and
without them. ZooKeeper made 3 syncs per second, and the bench's history files were not written back during the run. One
log sync in nine also writes the inode, which takes 0.07 ms.

The rest is the scheduler. A sync sleeps two or three times, and each wake-up can queue the thread behind a running one.
In a scheduler trace of `slice`, 2 of 16,573 syncs took over 2 ms at the base load and 35 of 9,791 at the peak. The syncing
thread's own waits for a core were 46 ms of those 106 ms. A median of 12 cores was idle when a long wait began.

## Scheduling

Each run held `slice` at its peak and changed the threads' scheduling every 3 s, three times per variant. The latency
threads are the event loops of gateways, partitions and journals, the log writers and the load generator's threads. Cells
are medians over 6 seconds of the hot pair's p50 and p99, in ms. The host was more contended in the second run.

| Variant | Seed 911132917 | Seed 481564722 |
|---|---|---|
| Default | 3.7, 11.4 | 7.9, 18.0 |
| Latency threads at nice -15 | 3.9, 12.1 | |
| Latency threads with a slice of 0.1 ms | 3.3, 12.7 | |
| Everything on 24 cores | 5.4, 19.6 | |
| One core for each gateway and load thread | | 7.9, 17.9 |
| The same, and all other threads off those cores | | 6.8, 15.9 |
| Only the journals' threads `SCHED_FIFO` | | 5.9, 43.1 |
| Latency threads `SCHED_FIFO` | 2.4, 8.2 | 4.3, 12.6 |

Only the real-time class for all latency threads helped. It was not adopted: it needs a privilege, and a saturated thread in
that class could starve the kernel worker that issues disk flushes. A part of its gain may be protection from the builds.

## What Beacon did cause

A trace of two replica restarts at the peak showed two stalls of the whole device.

| Cause | Before (seed 185459) | Change | After (seed 230242489) |
|---|---|---|---|
| Deleting a file discards its blocks in one request | 11 to 13 ms for 16 to 21 MiB | `BlockReclaimer` truncates the unlinked file by 512 KiB every 2 ms | 0.25 ms per step, at most 2.0 |
| Overdue preparation and archiving wrote 2 MiB per sync | Up to 2.8 ms each, for 0.7 s | Large steps only beyond half of `max_unarchived_bytes` | None |

Old checkpoints and feed segments, of up to 128 MiB, are deleted the same way in normal operation.

## What remains

A recovering replica syncs batches of 1 to 4 MiB while it catches up, which delays its peers by 1 to 3 ms each on a shared
disk. A smaller limit would slow recovery on a slow disk, and replicas do not share a disk in production.

The longest gap in results after a replica was killed was 21 to 28 ms, 17 to 28 ms and 20 to 38 ms in three runs, the last
with both changes. The longest latency of a second without any fault was 18 to 57 ms in those runs, so they show no effect
of either the fault or the changes on it.
In a later run of `failover` (seed 663160788), the gap was 12 ms.

## The kernel's writeback of a history

One `slice` run stalled for up to 0.4 s outside its migrations. Its logs were lost, and I suspected a
regression. Seven more runs with a stall probe, whose output was deleted after each, had a worst second of 9 to 15 ms.

They did show 1.1 GB of dirty pages per run: the load generator never synced its history. This VM writes dirty pages after
600 s, and the stalled run was the sixth in a row, about that long after the first. Syncing 1.2 GB of dirty data during a
`slice` reproduced the pattern: all three replicas' syncs took 0.3 to 0.5 s, in the block layer's writeback throttle, and the
hot pair's worst second was 1.1 s. That makes it the likely cause, not a proven one. With the usual expiry of 30 s, a run
would meet its own history.

`BackgroundSync` now syncs the history and the samples in steps of 512 KiB.

| Alternating, ms | With it | Without |
|---|---|---|
| `slice`, worst second | 10.8 (vCPU wait 33 s), 7.3 | 10.4, 7.2 |
| `choke`, `colocated` worst second | 14, 14 | 15, 18 |

The journal cannot protect itself from another program's writeback, so it needs a disk without large writers.
