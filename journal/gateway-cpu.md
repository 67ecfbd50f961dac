# A gateway's CPU time: one read and one write per command

## Problem

At the peak of `slice`, the two gateways use 6.9 of the nodes' 14.8 cores, and their shards are 86% busy. The aim was to halve that without
raising the latency. No option did, and the defaults are unchanged.

## Evidence

Commit a7149f51 on a shared Xeon machine, where the gateways used 4.6 cores for 317,000 commands/s. The segments are from one short sample.

| TCP segments per second, both gateways | Sent | Received |
|---|---|---|
| Clients, with data | 219,000 | 245,000 |
| Clients, acknowledgements only | 40,000 | 73,000 |
| Partitions, with data | 187,000 | 89,000 |

| Share of a gateway's profile | % |
|---|---|
| `send` | 46, of which 27 are the receiver's TCP processing on loopback |
| `recv` | 13 |
| `epoll_pwait2` | 7 |
| Java | 34, with no method above 2.6 |

No thread spins.

## Roofline

Most of the 6,000 sessions have one command in flight at most, so a command needs its own read and write. A C program that only echoes
[takes 10 µs](latency.md#roofline-of-a-client-connection) for those. For 230,000 of them per second, that is 2.3 of the 4.6 cores. Halving the
total would leave nothing for the links to the partitions or for any Java code.

## Options

`slice`'s peak with small books, on an idle 32-core EPYC machine. Each variant ran three times, alternately, with at most 1.3% of steal time.
Latencies are those of the hot pair's median second, in ms. Cores are medians.

| Variant | p50 | p99 | Gateways' cores | Partitions' cores |
|---|---|---|---|---|
| **Four shards, no pacing** | 2.42, 2.11, 2.21 | 6.9, 5.3, 5.7 | 6.88 | 5.03 |
| A shard writes to the partitions once in 200 µs | 2.59, 2.34, 2.32 | 7.4, 4.9, 5.4 | 7.04 | 4.86 |
| Once in 400 µs (commit c745e499) | 2.50, 2.40, 2.18 | 5.9, 5.8, 4.9 | 6.81 | 4.54 |
| `batch_micros: 200` for gateways | 2.43, 2.40, 2.43 | 7.3, 7.5, 6.7 | 6.45 | 4.82 |
| `shard_count: 2`, which saturates them | 4.93, 3.39, 4.35 | 12.9, 8.3, 13.2 | 4.02 | 3.43 |

I expected the pacing to save a tenth of the gateways' time, since 46% of their writes go to partitions. It saved nothing there. My explanation,
which I did not measure, is that a shard at 86% spends any saved time on shorter rounds, with fewer commands per system call. The partitions' gain
predates their own batching by commit.

| Option that was not built | Reason |
|---|---|
| Several sessions on one connection | It would change what the scenarios model: separate traders |
| Unix domain sockets between local nodes | They help only on one machine, and bypass the packet filters and proxies of fault tests |
| Fewer objects per connection, against cache misses | All Java code is a third of the time, and its profile is flat |

## A second profile

`slice`'s peak with small books on a busy Xeon machine, where the pacer had lengthened the rounds. The shares are of the eight shards' 4,907 samples.

| Part | % | Could the gateway avoid it? |
|---|---|---|
| `send` | 41, of which 25 are the receiver's TCP processing and 6 its wake-up | Only by holding results back. A round already writes each connection once. |
| `recv` | 14 | No. Each readable connection gets one call, and none returns empty. |
| `epoll_pwait2` and the pacer's sleep | 7 | Only with longer rounds |
| Java, JNI and the C library | 35 | In part. The largest named methods, at 2 to 3% of the surviving gateway's samples each, are the first accesses to a session's objects. |

Merging a session's objects would save a part of the last row, by my estimate under 1 µs of a command's 16, and was not built. Holding a shard's writes to a partition until its
next commit would save calls without delaying a command only if the shard knew that time in advance. Every remaining saving thus costs latency, and the table above has its price.

With the nodes and the generator on 16 cores of an idle EPYC machine, one run of `slice` had a worst window of 22 ms and a settled p50 of 6.8 ms, and the nodes used 9.4 cores.
