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

## What remains

A log of every round and sync over 3 ms shows two causes. One is the disk, above. The other is that a gateway or load
thread, normally 70% busy, sometimes saturates for about a second, with rounds of 4 to 12 ms, at an unchanged load and
without a collection. That fits a vCPU that shares a physical core with another busy one; the guest cannot confirm it.
More threads made those episodes rarer but raised the median, since every gateway thread is one more socket for every
partition. Fewer system calls per command (io_uring) were not tried.

## Baseline

The tag `baseline` is commit ede98f0, the first on which the whole test suite and the demo were run and passed. It has
the changes above up to the batching. Four shortened `slice` runs at that stage had no violation, a cutover p99 of 9 to
13 ms, a settled p99 of 9 to 16 ms and a worst second of 18 to 29 ms on the hot pair. `journal/measurements.md` has the
full-length runs.
