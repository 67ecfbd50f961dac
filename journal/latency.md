# Latency of `slice`: sockets, wake-ups and synchronized work

## Problem

The first `slice` runs on an idle 32-core VM passed every check, but the hot pair's worst second had a p99 of 105 ms in
both runs with default settings (floor 50, goal 5), and its settled p99 was 10 and 16 ms (floor 10). The machine was 72%
busy, and 51 of those points were kernel time.

All runs below used a shortened `slice` (20 or 21 s, both migrations), except the first row of the table. The VM shares
its host. Runs in which the vCPUs waited more than 100 s in total had a baseline p50 of 3 to 14 ms instead of 1.8 and
are left out; the others still vary by a factor of two, so small differences below mean little.

## Roofline

| Stage | Limit | Measured |
|---|---|---|
| Six socket hops and two worker wake-ups | 8 × 45 µs blocking = 0.36 ms | |
| fdatasync, 3 replicas on one disk | 0.28 ms p50; a command waits for the running sync and then its own: 0.42 ms | Each replica has 1 to 4 syncs of 3 to 8 ms per second, also at the base load |
| Matching | 0.3 µs per command | Under 10% of the hot partition's thread |
| Sum, p50 | 0.8 ms | 1.4 ms at the base load without batching, 1.1 ms with spinning partitions and journals |
| Client sockets | 10 µs per write and read, twice per command: 6.4 cores at 320,000/s | 11 to 12.5 cores in the gateways and the load generator |

The slow syncs cover about 1% of the time, and the baseline p99 is 3 to 5 ms in every variant. With all three replicas
on this one virtual disk, a worst second under 5 ms at the full rate is therefore out of reach of any change to the
handoff. A profile of a gateway thread shows 63% in system calls, 42% in `send` alone, which on loopback includes the
receiver's TCP processing.

## Attempts

Hot population, in ms. Each row adds to the last adopted one.

| Change | Runs | Settled p99 | Worst second | Cutover p99 | Adopted |
|---|---|---|---|---|---|
| None | 2 | 10, 16 | 105, 107 | 7 to 24 | |
| 3 gateway threads instead of 4 | 1 | 25 | 91 | 14, 15 | no |
| 6 gateway threads | 1 | 10 | 27 | 20, 24 | no; see below |
| Spinning partitions and journals (`spin_micros: 200`) | 1 | 25 | 208 | 17, 34 | no |
| No checkpoints | 1 | 12 | 119 | 10, 13 | no |
| Load threads balanced by rate, and Reno instead of BBR | 1 | 17 | 35 | 10, 16 | yes |
| Partitions and feeds batch their rounds | 1 | 18 | 25 | 10, 16 | yes |
| Gateways and load threads batch too (200 µs) | 4 | 9, 9, 12, 16 | 18, 27, 28, 29 | 9 to 13 | yes |
| Parallel collector instead of ZGC | 2 | 9, 21 | 12, 35 | 9 to 17 | no |
| 5 or 6 gateway threads, 10 or 12 load threads | 2 | 11, 13 | 23, 30 | 10 to 22 | no |
| Staggered checkpoints | 2 | 6, 20 | 10, 27 | 11 to 13 | yes |
| No uncommon traps (`PerMethodTrapLimit=0`) | 2 | 6, 15 | 9, 30 | 8 to 10 | yes |
| Compiler threads at nice 15 | 2 | 7, 11 | 10, 17 | 4 to 12 | yes |

- **The 100 ms spikes** hit only the hot pair. One load thread was 97% busy, because one session sends 30% of that pair.
  The kernel's default congestion control was BBR, which paces a connection at its last measured rate. Both were changed
  together. The only run with balanced threads and BBR had a contended host and a worst second of 42 ms, so the
  balancing probably did most of it, and Reno's own gain is unproven. It stays because it costs nothing.
- **Batching** makes an event loop sleep outside the selector until 200 µs after its last round began. A sender then
  need not wake it. Idle time rose from 29% to 37% and the baseline p50 from 1.4 to 1.8 ms.
- **Spinning** gave the best median, 1.1 ms, and the worst tail: it takes the idle cores that absorb bursts.
- **Checkpoints** of all 40 pairs fell due in the same tick, every 10 s. That second was the worst one in most runs.
  A random factor on the interval removed the pattern.
- **Uncommon traps.** The first cutover runs branches in gateways and journals that the compiler has never seen, so it
  discards the code of their hottest methods. The guess is supported only by the cutover column.

## What remained after the first round

A log of every round and sync over 3 ms shows two causes. One is the slow syncs, which [are mostly waits for a core](sync-latency.md). The other is that a gateway or load
thread, normally 70% busy, sometimes saturates for about a second, with rounds of 4 to 12 ms, at an unchanged load and
without a collection. That fits a vCPU that shares a physical core with another busy one; the guest cannot confirm it.
More threads made those episodes rarer but raised the median, since every gateway thread is one more socket for every
partition.

## Second round

The largest gain was in [scheduling](scheduling.md): a benchmark's nodes and its generator now share one scheduling group.

### Roofline of a client connection

A C program echoed 120 bytes over 3,000 loopback connections, 25,000 requests/s per thread in rounds of 200 µs, with no
other work. CPU per request, over three runs on a busy machine:

| Interface | Server | Client |
|---|---|---|
| epoll, `recv` and `send` | 9.6 to 10.5 µs | 11.2 to 12.2 |
| io_uring, multishot receive and one submission per round | 10.6 to 12.1 | 12.6 to 14.2 |
| Unix domain sockets with epoll | 6.3 to 6.6 | 6.7 to 7.4 |

io_uring gains nothing, and was not adopted: the cost is TCP's work on cold sockets, not entering the kernel. At 317,000
commands/s that work is up to 7 cores, less what the busiest sessions batch. Gateways and load threads use 10.3 to 11.
A third of their time was in user space, and nearly half of that was cache misses on Netty's objects of each connection.

### Attempts

Options were switched every 4 s inside a run of `slice` at its peak, in two runs. Only CPU time resolves such changes;
the p99 of a second varied more between periods with equal settings.

| Change | Gain by itself | Adopted |
|---|---|---|
| `DirectSocket`: plain connections bypass Netty's pipeline and outbound buffer | Gateways 5.8 to 6.1 cores → 5.3 to 5.9; load threads 5.3 to 5.5 → 4.8 to 5.4 | yes |
| Drained output reruns only the pollers, instead of a whole iteration that shortened the batch | Partitions 0.1 to 0.3 cores | yes |
| Journals batch for 200 µs, and a completed sync ends the sleep | Partitions 0.3 to 0.4 cores, for 0.1 to 0.3 ms of p50 | yes |
| Internal links are flushed before clients | Not separable from the noise | yes; it costs nothing |
| A gateway visits its sessions in slices (`SessionSweep`) | Removes a round of about 1.4 ms every 100 ms with 3,000 sessions, by the profile; not timed alone | yes |
| Gateways and load threads at 100 µs | p50 2.2 instead of 2.4, for 1 core | no |
| The same at 400 µs | 1 core less, for 0.3 to 0.8 ms of p50 | no |
| 6 shards per gateway and 12 load threads | None seen, on a contended host; threads waited ten times as long for a core | no |
| One core for each event loop | p50 unchanged, p99 6 to 9 instead of 4 to 8 | no |
| Shenandoah with huge pages | None | no |

The first `DirectSocket` initialized an epoll class on every platform, so no NIO connection opened. The contract tests,
which also run on NIO, caught it.

### Result

Full runs of `slice` on an idle machine with a quiet host; none had a violation or a refusal.

| Run | Hot: settled p50, p99 | Worst window, worst population | Cutover p99 |
|---|---|---|---|
| 1 | 2.2, 4.2 | 6.0 | 7.0, 4.0 |
| 2, seed 465921582 | 2.3, 6.1 | 10.4 | 7.3, 5.3 |
| 3, seed 244297675 | 2.4, 5.2 | 11.1 | 8.5, 6.4 |
| With a log of slow rounds | 2.5, 5.7 | 34.6 | 11.0, 6.9 |

Where the time of run 1 went, at the peak. Rows marked "derived" are differences.

| Stage | ms | Source |
|---|---|---|
| The generator creates the command late | 0.14 at p50, 0.48 at p99 | Its send lag |
| Client to gateway and back, with the waits for both threads' rounds | about 0.4 | Derived |
| Inside the gateway, from arrival to ack | 1.65 mean; 90% under 2.1, 99.9% under 4.2 | `beacon_gateway_ack_latency_seconds` |
| Of that, the write and fdatasync | 0.51 mean | `beacon_journal_sync_seconds_total` |
| Of that, waiting for the running sync; each replica syncs continuously | about 0.25 | Half a sync |
| Of that, five passes through an event loop: partition twice, journal twice, gateway once | about 0.9 | Derived |

The median is 2.2 ms against the roofline's 0.8, because a loaded sync takes 0.5 ms instead of 0.28 and each pass waits for a
round. The goal of 5 ms in the worst second is missed because of isolated stalls. The log of slow rounds shows about one
round of 6 to 9 ms per second somewhere in the cluster, often in several processes within the same 200 ms, and all charged as
CPU time. That fits the host taking a vCPU away; the guest cannot confirm it. One such stall on the hot path delays nearly 1%
of a second's commands. The 35 ms window came from rounds of up to 41 ms in load threads, whose cause was not found.

### TLS

| `slice-tls`, hot pair | Settled p50 | p99 | Collections of a gateway |
|---|---|---|---|
| The JDK's engine, a contended host, shortened | 21 | 71 | Every 2.3 s |
| BoringSSL and the changes above, a quiet host | 2.6 | 14.6 (worst window 26) | Every 20 s |

The hosts differ, so BoringSSL's own gain is not established; earlier runs with the JDK had a p99 of 29 and 52. The settled p99
still misses 10 ms: gateway shards and load threads are 90% busy, and one at a time saturates with rounds of 7 to 15 ms. Six
shards and 12 load threads did not help (p99 15 to 22 in most seconds), since the machine is then short of cores. TLS connections
still pass Netty's pipeline, about 14% of a shard's time. Bypassing it means sharing the engine's state with `SslHandler`, and was
not built.

## The first cutover

In seven runs of `slice`, the first cutover's p99 was 7.6 to 11.6 ms and the second's 4.4 to 7.9, although the second has five
times the rate. A class loading log showed the cause: all three journal replicas loaded two codecs just before the seal and
linked a lambda at the new epoch's first append, for 2.2 to 2.7 ms each time. Partitions warm up; journals do not.

| Option | Result |
|---|---|
| Run the partitions' warm-up in journals | Not built: it needs the port of the checkpoint server, and delays a restart |
| **Link the order path's classes at the start (`ClassPreloader`), link that lambda at a pair's first epoch, and compile string concatenation without `invokedynamic`** | No class loads around a cutover. The first one's p99 was 6.2, 6.2 and 6.5 ms, and 11.1 on a busier host |

The three parts were not measured separately. A partition's first checkpoint still links six lambdas, because the warm-up has
no port for a checkpoint server.

## Stage latencies

A slow second could not be attributed without a special build. Every event loop now keeps a histogram per stage. Scraping them
each second would load and compile the HTTP server during the measurement, so a node retains a summary of each second, and the
benchmark reads them once after the load. A partition reads the clock once per batch and stage.

Typical seconds of a shortened `slice` at its peak (37482f35, 0.2% steal), for the slowest thread of each stage, in ms:

| Stage | p50 | p99 |
|---|---|---|
| Sequencing | under 0.07 | 0.3 |
| Commit | 1.2 | 2.4 |
| Of that, one sync | 0.36 | 1.0 |
| Matching | 0.12 | 0.9 |
| Publishing | under 0.07 | 0.1 |
| Gateway to owner and back, with all of the above | 1.7 | 3 to 14 |
| At the client | 2.3 | 5 to 23 |

In that run the worst seconds had long rounds in gateways or load threads, and a normal commit path. In two other runs, every
second with a p99 of 20 to 40 ms on all pairs had a sync of 15 to 35 ms. What delayed the disk was not found.

`peer-latency`, 5 s each, directly before Aeron Cluster's benchmark on the same machine:

| At 200,000/s, one run | p50 | p99 |
|---|---|---|
| Default | 1.55 | 3.3 |
| Spinning, without sleeps | 0.78 | 2.6 |
| Aeron Cluster, spinning | 1.13 | 4.0 |

| Attempt | Result | Adopted |
|---|---|---|
| An owner flushes its appends before it matches | Saves a round's matching and publishing, about 40 µs by the profile; not timed alone | yes |
| Checkpoints of a small, busy pair at least 2 s apart, instead of every 150 ms | Without checkpoints, the journals took 1.22 cores instead of 1.42 | yes |
| The parallel collector or Shenandoah with huge pages, or huge pages for the code, on 8 cores, 2 or 3 runs each | The partition took 0.59 to 0.63 cores with each, as with ZGC | no |
| `SCHED_IDLE` for background threads, switched every 2 s, on 8 cores | The median p99 of a second was 8% higher to 16% lower in four runs | no |
| [Pinning busy threads](cpu-affinity.md) | No gain in whole runs | no |

An ordinary partition of `slice` takes 0.6 to 0.7 cores for 30,000 commands/s: 37% in writes, a third of which wakes the receiver,
10% in reads, 14% in matching, and a flat rest. A round serves 8 gateway shards and 3 replicas, so the cost follows the
number of rounds, which is also what sets the median.

## Baseline

The tag `baseline` is commit ede98f0, the first on which the whole test suite and the demo were run and passed. It has
the changes above up to the batching. Four shortened `slice` runs at that stage had no violation, a cutover p99 of 9 to
13 ms, a settled p99 of 9 to 16 ms and a worst second of 18 to 29 ms on the hot pair. `journal/measurements.md` has the
full-length runs.

## Client sockets again

With 1,500 sockets and 30,000 commands/s per thread, on an 8-core machine. The C program is the roofline: it only echoes.

| Variant | CPU per command on the server's thread, µs | Adopted |
|---|---|---|
| C, level-triggered epoll; 2.69 TCP segments per command | 10.2, 11.9, 12.2 | |
| C, edge-triggered | 10.3, 11.3, 11.6 | no |
| C, `SO_RESERVE_MEM` | The kernel refuses it here | no |
| C, the client clears `TCP_QUICKACK` after each write; 2.43 segments | 9.4, 10.4, 11.2 | |
| A gateway shard | 18.5, of which 70% in system calls | |
| A shard without and with that client option, later and alternating | 22.2, 22.2, 22.3 and 21.7, 22.2, 21.7; the client paid the difference | no |

The rest of a shard's profile is flat: no method has over 4.3%, and the largest are the first accesses to a connection's
objects. Output above 1 KiB passed through Netty's pipeline for 1.7% of the time, and now moves to a larger buffer instead.
The direct TLS path takes 15% of a shard's time in `slice-tls`, and the pipeline under 2%.

The eight shards of `slice` were 64 to 78% busy, although one session sends 30% of the hot pair's commands. Its commands
share their system calls, so it costs little. Moving live sessions between shards would need a new login, and was not built.
The acceptor instead gives each new connection to the least loaded shard (`ThreadLoad`), which `slice` does not exercise.

### What still owns the tail

`growing-book` without standbys on 32 cores, one run per row, with a watchdog thread that logged rounds above 8 ms. The p99 is that
of all commands in each whole second of the surge.

| Shards per gateway, load threads | Steal time | Typical p50 | Typical and worst p99 | Shards busy |
|---|---|---|---|---|
| **4, 8** | 0.6% | 2.4 | 8, 34 | 85 to 93% |
| **4, 8** | 0.7% | 2.3 | 7, 16 | 82 to 92% |
| 4, 8, client writes without time slices | 0.2% | 2.3 | 8, 18 | 88 to 94% |
| 5, 10 | 0.5% | 2.8 | 12, 32 | 75 to 82% |
| 6, 8 | 1.1% | 3.1 | 8, 11 | 64 to 79% |
| 6, 11 | 5.1% | 5.1 | 12, 22 | 57 to 67% |

In most bad seconds the commit path was normal, and one shard or load thread had rounds of 9 to 14 ms. The watchdog found it running,
mostly in `send`, with no page fault, no collection and no wait for a core. That fits a vCPU that the host slows, on a thread
with little slack; the guest cannot confirm it. The 34 ms second showed in no stage's histogram, and none covers the wait for a
client write. Six shards may trade 0.7 ms of the median for a better worst second, but one run does not show it, and the default
stays at four. The floor of 8 ms is missed. With TLS, `slice`'s peak had a typical p99 of 9 ms and a worst second of 27.

## Compiled code, safepoints and the host

Each slow episode of a run was compared with CPU samples of all cores, and with the JVMs' logs of compilations, class loading and safepoints.

| Finding | Evidence | Change |
|---|---|---|
| The compiler also speculates on types, under a trap limit of its own | In the first overload, gateways discarded `BinaryDecoder.decodeFrame`, and partitions `PeerHandler.onFrame`, with the buffer accessors below them. In another run, two gateways interpreted for 0.56 s of CPU time. The likely trigger is the first frame on the heap. | `PerMethodSpecTrapLimit=0`. A later overloaded run discarded none of them. CPU time was within 5% in one run with and one without it. |
| A full inline cache buffer causes a safepoint | 15 to 230 ms on a machine without free cores | A buffer of 512 KiB, where the JDK has the option |
| The generator had periodic safepoints | 3 and 7 ms | Off, as in the nodes |
| The first checkpoint linked 12 lambdas on the event loop, and the first use of the publisher's thread discarded the round's code | Class loading log | The warm-up runs both; 2 or 3 lambdas remain |
| Each admin request of the benchmark made the kernel scan its empty IPv4 table | About 0.1 core | The IPv6 table is read first |

**No gain in the worst window is established.** The only otherwise idle machine had 10 to 14% steal time before these changes, and 39% afterwards. With 10%, nearly every
second of `slice`'s peak had a p99 of 10 to 29 ms, and `wide-makers`, `growing-book` and `long-tail` were alike. On a host without steal time, the same commit had 2.3 to 4.7 ms
in most seconds, the migration's included, and a worst second of 25 ms while builds were starting. A regression of `wide-makers` since 0.3.0 was thus neither shown nor excluded.

`Replica.RequestHandler.onFrame` and `WriterChannel.onFrame` are still discarded once, around the first migration, for a reason that was [found later](warm-code.md).

Single runs on a busy machine, without steal time, did not reproduce the reported stalls of unusual books. The worst window was 9 ms for 2M orders at one price beside 2M
orders at distinct prices, each at 150,000 commands/s, and 47 ms with the compiler's type speculation. `many-pair-makers` had 16 ms and `pulsed-surge` 26. No cutover exceeded 11 ms.
