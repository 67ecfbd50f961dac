# A second thread for a shard's client writes

## Problem

On a 32-core EPYC machine without steal time, the worst second of `slice` had a p99 of 21 to 33 ms in four runs, while ordinary seconds had 5 to 6. It was
rarely the second of a migration. Commits took their usual 2 to 3 ms at p99, the generator was under 1 ms late, and one gateway shard had rounds of 2 to 4 ms.
The rest of the latency was in no stage, which leaves the queue of client writes.

The shards were 78 to 92% busy, three quarters of it in the kernel. The slow one had no wait for a core, and its profile was the usual one. A test of that machine showed why a thread's speed varies:

| Test | Result |
|---|---|
| A cache line's round trip between two virtual CPUs | 100 ns or 450 ns, so they are spread over several core complexes |
| A system call, with 8 and with 32 busy threads | 190 to 260 ns, and 215 to 270 ns |

A shard's sockets are written by one thread and read by another, so each command moves many cache lines. My explanation, which the guest cannot confirm, is that
a shard saturates when the host gives it a worse place. Its backlog then grows until sessions have several frames for each write, which takes 20 to 30 ms.

## Roofline

`send` is 46% of a shard's time, and the clients' share of that is about 35 points. Without those calls a shard carries 1.5 times its load.

## Options

| Option | Result |
|---|---|
| Six shards instead of four | [Tried before](latency.md#what-still-owns-the-tail): 0.7 ms on the median, and more links for every partition |
| Both threads write, and the event loop waits for the last call | Not built. It halves the writes' time, which gains 1.2 times |
| **The second thread writes while the event loop reads** | Below |

The thread was switched on and off every 4 s at the peak of one run of 100 s, on that machine without steal time. Each variant had 44 seconds.

| Variant | Median p50, ms | Seconds with a p99 of 8 ms or more | Of 9 or more | Worst | Gateways' cores |
|---|---|---|---|---|---|
| Off | 2.42 | 11 | 6 | 20 | 6.49 |
| **From 16 connections in a round** | 2.43 | 4 | 1 | 17 | 6.61 |

## Design

`SendThread` gets a socket and the filled part of its output buffer. The event loop goes on appending behind that part. Either thread can claim a send, so the event loop
makes the calls itself in a small round, before it replaces or closes the buffer, and when the other thread has had no core for a round. It waits only for one call in progress.

A descriptor's number can be reused as soon as it is closed, so a late send could reach another client. Netty deregisters a socket before it closes it, and `DirectSocket` finishes the
send there. `SendThreadTest` fails without that call.

## Other settings

A second run of 160 s switched among six variants every 3 s, with 24 seconds or more for each. The host withheld 7% of the time, so the latencies decide nothing.
Cores are those of the shards with their send threads, and of the partitions' event loops with their matcher and publisher threads.

| Variant | p50; median p99, ms | Gateways' cores | Partitions' cores | Adopted |
|---|---|---|---|---|
| From 16 connections | 3.5; 8.7 | 6.75 | 3.07 | yes |
| From 8 connections | 4.0; 9.6 | 7.03 | 3.13 | no |
| Send threads in the load generator too | 4.6; 10.4 | 6.69 | 3.06 | no |
| A shard's rounds at least 150 µs apart | 4.3; 9.9 | 6.63 | 2.94 | no |
| 300 µs apart, and the generator's 150 | 4.3; 9.5 | 6.01 | 2.92 | no |
| [The event loop matches up to 1,024 entries](partition-stages.md#the-limit-for-matching-on-the-event-loop) | 4.2; 9.6 | 6.68 | 2.81 | no |

On a Xeon machine with other light work, rounds 150 µs apart lowered the gateways' cores from 4.07 to 3.42 and the partitions' from 2.55 to 2.35, and raised the p50 from 1.04 to 1.10 ms.
They stay off, because [an earlier comparison](gateway-cpu.md#options) on the EPYC machine had a higher p99 with 200 µs. `batch_micros: 150` for gateways turns them on.

In whole runs after the change, the worst second of `slice` was 14.5 ms at 6% steal time, and that of `growing-book` 11.3 ms at 2%. Their slow seconds had slow commits, and no backlog of client writes.
TLS connections do not use the thread. The shards of `wide-makers` are at most 64% busy.
