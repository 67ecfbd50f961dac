# One partition round per commit

## Problem

Release 0.3.0 ran `slice` on 14.6 cores and 0.2.0 on 14.4, both with a settled p50 of 2.1 ms.
At the peak, a partition with 30,000 commands/s used 0.8 cores, and the one with 200,000/s used 0.95. An event loop without a
minimum interval fills its core with small rounds: each write of a gateway shard woke it, and it sent those few commands to three replicas.
The replicas were in a sync meanwhile, so the haste gained nothing. In a profile, socket writes took 28% of the thread, reads 10% and matching
11%. No other function had over 4% by itself.

## Roofline

One round per commit needs a read from and a write to each of 8 shards and 3 replicas. At 10 µs for a write and a read, 30 µs for each
of three wake-ups and 1,100 commits/s, that is 0.22 cores for each of the five busy partitions, or 1.1 in all. Matching and encoding add 0.3.
So with this many links, the floor is 1.4 cores and not 0.3. Fewer rounds than commits would add to the latency.

## Options

Commit 6a113cc5 has all of them, and `tools/tune.py`, which switches among them every 3 s at the peak of `slice`. Each had one period in each of
three runs on a 32-core EPYC machine, with 0.4 to 2.5% of steal time. In seven of the 36 periods the sync's median was 0.65 ms or more and the p50 4.1 to
5.9 ms. They fell only in the two runs with steal time, and are shown as a dash. Times are in ms.

| Variant | Client p50 | Commit p50 | Partitions, cores | Journals, cores |
|---|---|---|---|---|
| None | 2.43, 2.39, 2.54 | 1.51, 1.51, 1.64 | 4.79, 4.82, 4.86 | 1.83, 1.79, 1.79 |
| Partition rounds at least 300 µs apart | 2.95, 2.55, 2.69 | 1.70, 1.57, 1.64 | 4.13, 3.96, 3.85 | 1.95, 1.83, 1.60 |
| The third replica gets its entries every 4 ms | 2.76, 2.43, 2.52 | 1.70, 1.64, 1.64 | 4.78, 4.51, 4.74 | 1.61, 1.48, 1.73 |
| Both | 2.65, 2.23, – | 1.57, 1.24, – | 3.57, 3.71, 3.44 | 1.45, 1.56, 1.38 |
| **The commit clock** | 2.36, –, 2.28 | 0.92, –, 0.88 | 3.39, 3.54, 3.56 | 1.79, 1.59, 1.68 |
| The clock, and that third replica | 2.61, 2.57, 2.57 | 1.18, 1.02, 1.05 | 3.46, 3.35, 3.27 | 1.59, 1.58, 1.54 |
| The clock, and a replica waits 200 µs for its last writers before it syncs | 2.92, –, 2.70 | 1.18, –, 0.98 | 3.77, 3.56, 3.55 | 2.44, 1.48, 1.82 |

Rounds of 2 ms in the feeds saved about 0.1 of their 0.7 cores, which does not pay for later market data.

## Choice

While an append is uncommitted, the partition blocks on a second epoll instance that holds only its journal links (`PrioritySelector`). A commit,
any other response of a replica, a worker's completion or a timeout of 1 ms ends the wait (`CommitClock`). Commands stay in their sockets until then, and their senders
wake nobody. Node logic and messages are unchanged, so the simulator ignores the hint; to it, this is a network delay.

The sync's median fell from 0.56 to 0.34 ms. The likely reason is that the replicas, which share one disk, now sync less often and at the same time.

The batched third replica saves 0.2 to 0.3 cores. With the clock it costs 0.25 ms, because a commit then waits for the slower of two replicas instead of the second of three.
It would also need a rule that serves the third at once when another stalls, which the experiment lacks. I expected the waiting replica to win, because it puts
all partitions in one batch. It gained nothing.

## A second comparison

Three more runs, with two periods for each variant. The last run had 9% of steal time, and the others 0.3 and 1.7%.

| Variant | Client p50 | Partitions, cores |
|---|---|---|
| None | 2.54, 2.55, 4.76 | 5.04, 5.01, 4.51 |
| **The clock's poller defers** | 2.61, 2.63, 5.34 | 3.60, 3.57, 3.41 |
| Each append also defers (d4874e9a) | 2.41, 2.92, 7.52 | 3.35, 3.58, 3.40 |
| The same with a timeout of 0.5 ms | 2.50, 2.98, 5.46 | 3.75, 3.74, 3.67 |

I took the middle rows for two appends in flight and one. They differ less than that: a round that sends several frames on one link calls its pollers
twice, so only a partition with one busy pair has two in flight. Over all six runs, the clock saves 28% of the partitions' CPU time and leaves the
client's median unchanged, although a commit is 0.6 ms shorter. Commands now spend about that time in their sockets instead.

## What remains

A round of about 27 commands on ten pairs still takes 300 µs on a loaded Xeon machine, with a flat profile in which system calls have 29%. A command
takes over 1 µs in the matcher there, against 0.2 to 0.3 µs in a busy one, so cold caches are the likely cause. Gateway shards and load threads are each 85% busy with
client sockets, and about 1.4 ms of the median lies outside the commit.
