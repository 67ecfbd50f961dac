# Capacity of one pair with a deep book

## Problem

On an idle 32-core VM, `capacity` (one pair, 2.1M resting orders) held 1.0M commands/s. The goal is 2.0M/s, which leaves
each thread 500 ns per command.

The runs below used `capacity` at a constant rate above the limit, for 9 s, on that VM at a load average of 40 to 55. The
figure to compare is the CPU time of the partition's thread per result, over the last 7 s. Equal runs differ by up to 10%.
The shares come from `perf`, with `-XX:+PreserveFramePointer`.

## Roofline

CPU time per thread at a goodput of 1.23M/s and 2.0M/s offered, with the write offload. The last column is a linear
extrapolation, not a measurement.

| Thread | Busy | ns per command | Limit, commands/s |
|---|---|---|---|
| Partition | 90% | 720 | 1.4M |
| Partition's writes | 30% | 240 | 4M |
| Gateway shard, one of 8; refusals included | 45% | 1,800 per offered command | 4.4M offered |
| Feed encoder | 26% | 210 | 4.7M |
| Journal's busiest worker | 23% | 190 | 5M |
| Journal's event loop | 14% | 110 | 9M |

The partition's thread is the only saturated one: it was running or runnable 90% to 98% of the time, so the credit window
and the journal's limits did not bind.

| Work of the partition's thread | Before | With the write offload |
|---|---|---|
| Matching, prefetching included | about 50% | about 60% |
| `writev` to 3 journals, 2 feeds and 8 gateway shards | 30% | 5 to 7% |
| Copying about 560 bytes per command to output buffers | 4% | 8% |
| Scanning the outcomes once per gateway shard | 3% | 3% |

On loopback, `writev` includes the receiver's TCP processing and its wake-up. The copies became slower, probably because
another core now reads the buffers.

## Attempts

| Change | Offered | ns per command | Goodput | Adopted |
|---|---|---|---|---|
| None | 1.4M | 940 | 0.73M | |
| `round_work_units` 8,192 instead of 2,048 | 1.4M | 986 | 0.80M | no; `writev` fell only to 24% |
| Write offload | 1.4M | 659 | 1.16M | yes |
| Write offload | 2.0M | 724, 659, 669 | 1.23M, 1.38M, 1.33M | |
| With it, prefetching page headers while a snapshot is open | 2.0M | 614, 665, 674 | 1.44M, 1.37M, 1.22M | no; no gain in the two alternated pairs of runs |
| With it, no checkpoints | 2.0M | 558, 547 | 1.56M, 1.65M | no; they bound the recovery time |
| No checkpoints, parallel collector, huge pages for the heap, default trap limits | 2.0M | 525 | 1.53M | no; within the noise |

**Write offload** (`WriteOffload`). If a round ends with work left over, its output on internal connections is not
flushed. At the start of the next round a second thread makes the `writev` calls while the pairs match. At the end of that
round the event loop makes any call that has not begun, and waits for the one in progress. Netty therefore never runs, and
never closes a file descriptor, during such a call. A partial or failed write stays in the channel's outbound buffer for
an ordinary flush. A round without a backlog flushes as before, so an unsaturated partition has no additional hop.

The calls do not block, but the event loop does wait if the kernel preempts the second thread inside one. Connections with
TLS, and the NIO transport, are not offloaded.

## What remains

- **Checkpoints** cost about 120 ns per command on average, and cause a dip in goodput every 2 to 3 s. At these rates one
  is due every 4.2M entries. The undo log, the two uploads (3 to 6% of the thread) and the encoder's use of the cache were
  not measured separately. A longer interval would trade this cost for replay time after a failure.
- **Matching** takes about 330 ns without a checkpoint, of which 135 ns is in the prefetcher. Huge pages back 88% of the
  page slabs and none of the outcome queue.
- **Copies.** Sending journal and feed frames directly from the record queues would save at most 8%.

2.0M/s needs a further 25% of the thread's time at the measured 670 ns. It was not reached.

## Taking work off the owner

| Change | Evidence | Gain |
|---|---|---|
| A standby stores the checkpoints | In `choke`, the new owner had a second with a p99 of 240 to 530 ms at each checkpoint | No such second in later runs. `capacity` has no standby and does not gain |
| An empty spare touches memory for the cluster's largest pair | `prepare` took 1.0 to 1.1 s for 10M orders | 3 to 6 ms |
| A worker touches the entry and outcome queues' chunks, in blocks | Computed: a new owner retains its first second of outcomes, 75 MB beyond its reserve at 1M/s | Not measured separately |

The owner could instead have looked for the standby's checkpoints on the servers before each store. That needs no message,
but the standby would have to store twice as often to be first. The coordinator already knows both, so it renews the
delegation five times a second, and the owner stores again when it stops.

With 10M orders at 1M/s, the thread then spends 61% on matching, 12% on reads, 11% on publishing, 7% on appending and 9% on
handing over writes. Sending directly from the record queues, and one scan for all gateway shards, would save about a
tenth together, and were not built.

Rounds three times as long while only one pair has work left matching at 58% of the thread in one profile of `choke`, so
they showed no gain and were dropped.

## The matcher is the limit

A temporary patch recorded the matcher's time per entry every 25 ms, in three runs of `capacity` on a 32-core EPYC machine. It took 300 to 400 ns, and 540 to 570 for 1.5 s of one run without
steal time or a snapshot. That limits a pair to 2.5M to 3.3M/s, and at times to 1.8M/s. All three runs first refused orders at 2.2M/s. Three earlier runs did so at 1.8M, 1.8M and 2.6M/s.
On a loaded Xeon machine at 2.6M/s offered, the matcher was 72% busy, the event loop 62%, the publisher 25% and a feed's encoder 14%.

| Attempt | Result | Adopted |
|---|---|---|
| Full slices once a checkpoint has copied its pages. Slices of 64 units had lasted for the whole upload, about 1.5 s | Copy-on-write lasts 17 to 36 ms, at 400 to 830 ns per entry. The rest of the upload now shows no cost. The gain was not timed alone | yes |
| Other JVM options, for the matcher alone on `DEEP_LOGNORMAL`, in intervals that alternated among seven JVMs | Relative to the nodes' options: a second equal JVM 1.00, default trap limits 0.99, the parallel collector with huge pages 1.00, both 0.94, Shenandoah 1.09, JDK 25 1.04 | no |

I expected checkpoints to cause most refusals. Some began with one, but others came seconds later. The matcher alone takes 280 ns, so 2.6M/s leaves it a quarter of its time to
recover from any stall, and 4M/s needs [another layout](matcher-speed.md#fifth-round).

Releases 0.2.0 and 0.3.0 also had a median of 1.8M/s up to the first failing step. Aeron Cluster, run alternately with 0.2.0, had a median of 2.0M/s and a worst run of 1.5M/s; its next step is 3.0M/s.

Commit 62627397 also ran on the Xeon machine, at load averages of 40 and more. One run of `capacity` refused nothing up to its last step of 3.0M/s, with a worst window of 24 ms. Aeron Cluster
then held 2.0M/s, and answered 2.6M/s of 3.0M/s. A second run refused 21% of all commands, from 0.6M/s on; other work on the machine is the likely cause, which was not confirmed. `capacity-high` refused 0.1% at
2.4M/s and nothing at 2.8M/s, and its goodput above that was 2.6M to 2.9M/s.

## A profile at the first refusals

One run on the EPYC machine, with 8% steal time, first refused at 2.2M/s. The matcher's thread was 72% busy at 1.8M/s and 90% at 2.2M/s, or 400 ns per command, and the event loop 84 to 95%.
Over a third of the matcher's samples were in the prefetching passes. The whole cluster and the generator used about 20 cores. Nothing was changed: the limit is still the matcher, and the floor of 2.6M/s needs about 330 ns on that machine.
