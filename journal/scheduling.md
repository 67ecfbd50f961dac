# Many processes on one machine: scheduling groups and batch intervals

## Problem

`venue-local` runs 73 nodes and 4 generators on 32 cores. At only 220,000 commands/s its hot pair had a settled p99 of
56 ms and a worst second of 138 to 369. In `choke`, the generator's own send lag reached 182 ms while its busiest thread
was 48% busy.

The figures are from 32-core virtual machines on shared hosts. Per-thread run and wait times come from
`/proc/PID/task/*/schedstat`. The host withheld from 0 to 17 cores, which changes a p99 more than any option below, so
options were switched every 4 s inside one run where possible, and periods with over 2.5 cores withheld are left out.
Latencies are the hot pair's p50 and the p99 of three successive seconds, in ms.

## The generator waited for a core

In `choke`, a load thread ran 60% of a second and waited on a run queue for another 38%. Linux divides the CPU equally
between sessions (autogroup), and each node had its own. The generator's 20 threads together therefore weighed as much
as one node's compiler thread, whose nice value of 15 counted only inside its own process.

A benchmark's nodes now stay in its session, and the generator's compiler and history threads run at nice 15. The worst
window of the send lag fell from 182 to 5.7 ms, and that of `colocated` from 202 to 54 (one run each; the second was also
better protected from builds on the machine). My first guesses, page faults and garbage collection, were wrong: the run
had no collection. `beacon cluster start` keeps a session per node, because those nodes outlive the terminal.

## Where the CPU went in `venue-local`

| Threads | Cores running, base load and surge | Cores' worth of waiting for a core | Wake-ups per second |
|---|---|---|---|
| 42 partitions | 7.0, 6.5 | 7.1, 8.9 | 106,000, 90,000 |
| 20 gateway shards | 4.6, 6.1 | 4.3, 5.7 | 67,000, 61,000 |
| 10 load threads | 2.2, 3.5 | 3.4, 4.8 | 29,000, 24,000 |
| 3 journals | 1.4, 1.2 | 1.5, 1.6 | 8,800, 8,000 |

Threads waited as long as they ran, while 10 to 14 cores were idle. Journals and load threads were saturated by the sum.
Compilers took under 1 core, and collectors and page faults were negligible.

A quiet partition spends about 300 µs per command, of which matching is a few. It wakes five times for each command, on
a core whose caches hold another process, and 40 JVMs share no compiled code. Its profile is flat: 37 to 51% kernel, and
no method above 4%. Code of the first compiler tier was 2 to 3%, so a longer warm-up would not help.

## Options

| Option | p50 | p99 | Adopted |
|---|---|---|---|
| Every loop at 200 µs, journals unbatched (2 runs) | 8 to 10 | 38 to 257 | |
| Plus fewer heartbeats, commit notices and feed batches (the same runs) | 7.1, 7.7 | 15 to 58 | yes |
| Plus every loop at 1 ms (the same runs) | 6.1, 6.5 | 9 to 13 | |
| Every loop at 840 µs, with the changes of [latency](latency.md#second-round) | 6.5 | 11, 11, 11 | |
| Partitions 1.7 ms, gateways and load 600 µs, journals 400, spares 200 | 4.4, 4.9 | 7 to 9 | nearly |
| Threads pinned to cores, at 200 µs (3 runs) | 3.4 to 4.4 | 11 to 21 | no: Java 17 has no call for it, and one slow core delays its threads |
| Huge pages for the code cache; the serial collector or Shenandoah with huge pages | | | no: the partitions' CPU stayed at 1.5 times the generator's |
| Unix domain sockets between local nodes | | | not built: 35% less CPU per message in a C echo test, but only on one machine, and it would hide TCP's cost from every benchmark |

The separate gains of the three message reductions, from runs that switched one at a time:

| Reduction | Gain | Cost |
|---|---|---|
| An idle session's heartbeat every 3 s instead of 1 s | 0.5 to 0.9 cores of gateways, 0.3 to 0.5 of load threads. At 1 s, heartbeats outnumbered the base load 3 to 1. | An idle session leaves a paused gateway after up to 4 s instead of 2. One that waits for a result still leaves after 1 s. |
| A quiet pair's commit notice waits for the 25 ms timer, unless the pair is migrating | 0.1 to 0.4 cores of partitions | A standby of a quiet pair trails by up to 25 ms. |
| A feed's incomplete batch waits 6 batch intervals, at least 2 ms | Not separable from the noise | Market data is up to 9 ms later in `venue-local`, and unchanged in `slice`. |

## Choice

The default batch interval of a role grows once its machine has fewer than 6 cores for each further node of that role:
1,460 µs for the partitions of `venue-local` and 710 µs for its gateways and load threads. The three journals and the
spares, which every hot command passes, stay at 200 µs, and so does every such node in `slice` or on its own machine.
A controller on the measured run-queue wait was rejected without a trial: it would also lengthen the interval of the few
busy threads, which are the ones that should stay fast.

## Result

Full runs of `venue-local`, each with a new seed, no violation and no refusal.

| Run | Hot: settled p50, p99 | Worst population: settled p99, worst window | Cutover p99 | vCPUs' wait for the host, s |
|---|---|---|---|---|
| Every loop at 840 µs | 6.4, 11.3 | 11.3, 19.7 | 22.7, 10.3 | 254 |
| The choice above | 3.8, 7.7 | 8.3, 13.4 | not kept | 3 |
| The same, seed 300173315 | 4.7, 9.0 | 10.4, 18.8 | 10.2, 22.7 | 20 |
| The same, seed 364009899 | 3.7, 6.0 | 7.3, 9.2 | 8.8, 7.0 | 1 |
| The same, with builds on 8 cores, seed 414735787 | 5.6, 11.8 | 11.8, 32.8 | 14.2, 20.5 | not known |

With seed 364009899, partitions ran for 4.6 cores and waited for 1.8, gateways 4.9 and 1.0, and
load threads 3.5 and 0.4. The summary of the run marked "not kept" listed no single migration, as happens with none or over eight;
its latencies show that the hot pair moved. Its report was not kept, so the cause is unknown. A takeover
during the preload could explain it, since the pairs return to their partitions when the policy starts: with seed 506322336, a
commit that stalled for 540 ms in the preload moved one pair that way.

The scenario still needs about 18 cores. In a run whose host withheld 10 to 17, the hot pair's p99 was up to 13 s with every
interval tried. The full run with seed 506322336 lost 10 to 20 cores: it had no violation, but refused 15% of the hot pair's
commands and missed every floor.

## Rounds that grow under pressure

With fixed rounds of 200 µs, `slice` needs about 19 cores, and on 16 its worst window was 432 ms. The controller that was
rejected above exists now (`RoundPacer`). Each event loop reads its mean wait for a core from the kernel every 10 ms, and
its interval is at least 8 times the part of that wait above 20 µs, up to 1 ms. On a quiet machine the wait is 7 to 15 µs.

`slice`'s peak on 16 cores, without steal time. The variants alternated every 2 s inside one run, twice each.

| Interval | p50 | p99 | Cores: nodes, generator | Cores' worth of waiting |
|---|---|---|---|---|
| 8 times the wait, up to 2 ms | 9.5 | 27, 15 | 9.5, 3.7 | 5.5 |
| 16 times, up to 2 ms | 8.4 | 17, 19 | 9.1, 3.7 | 3.4 |
| 32 times, up to 4 ms | 10.0 | 21, 18 | 8.6, 3.6 | 2.3 |
| **8 times, up to 1 ms** | 7.9 | 19, 18 | 9.5, 3.7 | 5.8 |
| Fixed by hand, 0.5 to 2 ms by role | 8.7 | 16, 16 | 8.7, 3.6 | 2.4 |

A full run on 16 cores with 2.7% steal time had a worst window of 103 ms, and most seconds at 25 to 40.

The ratio of waiting to running time was my first choice of signal. It fails on paper: a light thread on an idle machine
waits 10 µs per 30 µs of work, as large a share as a partition of `venue-local` does.

## Busy threads on one core

A scheduler trace of `slice` on 32 cores showed about 130 waits above 1 ms per second in which an event loop was woken on
the core of another, while 13 cores were idle. Compiler and history threads caused under 3 of them. The same method as above,
with three periods each and 0.2 to 0.4 cores of steal time:

| Variant | p50 | p99 | Cores of the nodes |
|---|---|---|---|
| Rounds of 200 µs (an earlier run) | 2.36 | 6.1, 6.9, 11.9 | 13.1 |
| No minimum interval | 1.74 | 9.6, 6.3, 11.5 | 15.1 |
| Plus a yield after each round | 1.67 | 14.3, 6.3, 9.2 | 14.7 |
| Or time slices of 100 µs | 1.64 | 9.2, 8.9, 6.0 | 15.3 |
| Or a core for each event loop, with all other threads on the remaining 7 | 1.33 | 5.2, 3.6, 4.1 | 14.8 |

Two further runs, which also pinned without confining the other threads, lost 4 and 10 cores to the host and decided nothing.

## No fixed sleep on the order path

Gateways, partitions and load threads now have no minimum interval where the machine has enough cores. Alternating periods
in two runs of `slice`'s peak:

| Minimum interval of 200 µs in | p50 at 0.3 cores of steal time | Cores of the nodes | p50, median p99 at 1.4 cores of steal time | Cores |
|---|---|---|---|---|
| Gateways, load threads and partitions | 2.36 | 13.1 | 3.7, 10.2 | 12.0 |
| Partitions only | 1.87 | 13.8 | 3.4, 11.2 | 12.5 |
| **None** | 1.69 | 14.7 | 3.8, 11.3 | 13.3 |

Part of the gain is the generator's own wait, which was not separated from the gateways'. No interval met both a median of
1.7 ms and 12 cores: 400 µs everywhere still used 12.5, at a median of 3.8. The median won, because the extra cores are idle
ones, which the pacer gives back under pressure. `batch_micros: 200` restores the other choice. A machine with many nodes of
a role keeps its longer default, since `venue-local` was not measured with the pacer alone.
