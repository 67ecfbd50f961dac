# Where the time goes: version 0.5.0 at full size

## Questions

One 32-core machine carries at most a sixth of `venue`'s 1.4M commands/s, and has no links between machines. Version 0.5.0 had never run on separate machines.

1. Where does the time of `venue` go on 0.5.0, and how far is it from a program with the same hops and no Beacon code, on the same machines in the same minutes?
2. How long and how frequent are the machines' stalls, how long does a machine stay slow, and does its own CPU use cause them? That decides between moving work away, duplicating it, and doing less of it.
3. Does 0.5.0 carry `venue-long-tail`, and does it survive a zone's cut at the peak, which 0.4.0 failed?

The slowest of many machines sets every figure, so these need the scenarios' own 92 and 91 machines.

## Method

Release 0.5.0 (a42c132e) with default settings, on shared AMD EPYC virtual machines in three zones, with a tunnelled network and no TLS. Gateway machines have 8 cores and also
run the load generators; the other roles have 4, and coordinators 2. Machines were not selected for low steal time. Speeds vary between runs, and by up to a factor of 2 between machines.
The runs used `deploy/benchmark` and took 241 core-hours, 43 of them for two attempts at the floor program whose start time had passed. No run of Beacon is omitted.

The **floor** is `tools/network_floor.c` with a 5 ms write interval and one thread per gateway, on the same machines, 9 to 22 minutes after the `venue` runs. The hosts were quieter then.
It has no clients, matching, feeds, hot pair or submission order, so it is a lower bound. A stall meter ran beside it, and beside three of the runs: one real-time thread
per core slept for 2 ms at a time, and recorded each wake-up that was over 3 ms late.

Times are in ms, and "a / b" is the typical request and the slowest 1%. Stages are of the median second at the peak.

## Where the time goes

| | `venue`, 3 runs | `venue-long-tail`, 1 run | Limit |
|---|---|---|---|
| Commands/s | 1.4M | 3.9M | |
| **A command, client to result** | 24 / 201, 25 / 631, 22 / 228 | 92 / 2,376 | **14 / 60, 14 / 50, 13 / 42**; 14 / 40 at 3.9M/s; 6 / 19 when nearly idle |
| **The worst second's p99** | 422, 1,262, 383 | 3,195 | 96 and 78, from means of 25 ms |
| Sessions on 500 pairs, before the surge | | 74 / 389 | 27 to 38 / 117 to 137 in submission order |
| Cutovers with a response under 50 | 0 of 39 | 5 of 40 | |
| Refused at least once | 0.02%, 0.13%, 0.01% | 0.9% | 0 |
| Migrations, takeovers | 25, 31; 12, 0; 2, 30 | 81, 52 | 2 and 10, plus the active pairs of slow machines |
| CPU time of all nodes per command | 55 µs | 27 µs | Not measured here; see [the limits on one machine](order-path-limits.md) |

Each stage by machine, for `venue` run 3 and for `venue-long-tail`. A stage's figure on a gateway includes the later stages.

| Stage | Half of the machines | 90% | The last | Half | 90% | The last |
|---|---|---|---|---|---|---|
| Client to result, by gateway | 21 / 41 | 45 / 113 | 148 / 352 | 104 / 206 | 128 / 256 | 1,532 / 2,908 |
| Gateway to partition and back | 16 / 33 | 30 / 68 | 67 / 151 | 25 / 101 | 43 / 135 | 92 / 243 |
| Sequencing | 0.1 / 0.7 | 0.1 / 1.4 | 0.5 / 9 | 0.9 / 6 | 2 / 11 | 3 / 15 |
| Commit | 6 / 12 | 7 / 15 | 24 / 44 | 11 / 23 | 19 / 39 | 34 / 96 |
| One replica's write and sync | 0.9 / 3 | 3 / 17 | 3 / 46 | 1 / 5 | 2 / 11 | 2.5 / 18 |
| Matching, with its queue | 0.4 / 1.7 | 0.7 / 3 | 4 / 14 | 3.5 / 13 | 7 / 31 | 9 / 41 |

The median machine's cores, for the same two runs. "Running" includes the node's system calls. "Other" is the tunnel, interrupts, the samplers and, on a gateway's machine, 1.6 to 1.7 cores of the generator.
Sending and disk time were not separated from running.

| Role | Running | Waiting for a core | Other | Steal: median, worst | Running | Waiting | Other | Steal |
|---|---|---|---|---|---|---|---|---|
| Gateway | 2.05 | 2.08 | 3.0 | 0.2, 3.7 | 1.76 | 1.05 | 2.7 | 0.3, 4.1 |
| Partition | 0.51 | 0.13 | 1.1 | 0.1, 1.1 | 1.12 | 0.38 | 1.3 | 0.1, 2.1 |
| Journal replica | 0.54 | 0.34 | 1.5 | 0.1, 1.4 | 0.89 | 0.67 | 1.4 | 0.1, 1.1 |

In `venue` run 1, the move of 2.1M orders to a standby took 20, and the one by snapshot 894: 651 for the snapshot, 224 for the catch-up and 14 for the cutover. **The handoff is not what traders wait for.**

## Why the last were last

- **`venue`: a slower machine.** Gateways with under 1 core of steal time had a p99 of 33 to 80 in their median second. The four to seven others had up to 901, and no session left them.
- **`venue-long-tail`: waiting for others, and no slack.** A maker's results wait for its slowest partition. At the peak, the median partition's event loop runs or waits for a core for 94% of the time. Two starved gateways set the p99.
- **A zone's cut for 7 s, at the peak:** no violation and no unresolved command, but 758,845 commands were never accepted, and 25M were pending when the load ended 14 s after the zone's return.

[A second note](full-size-causes.md) has the mechanisms, and the designs that they suggest.

## The machines' stalls

The meter recorded 77,237 stalls of over 3 ms in `venue` run 3 and in `venue-long-tail`. Shorter ones are about half of the steal time. The simulator replays
seven excerpts (`StallTrace`).

| Question | Answer |
|---|---|
| How long? | 5 at the median, 10 at p90, about 24 at p99, and at most 98, except on feeds' machines, which had up to 392. They hit single cores, rarely a whole machine. |
| Where? | The median machine has none to speak of. In each run of Beacon, 3 to 5 of 55 to 75 machines are stalled for over 10% of the time. |
| For how long does a machine stay slow? | After a slow 250 ms, it is slow 1 s later in 65 to 70% of the cases, and 10 s later in 45 to 58%. The base rate is 4 to 6%. |
| Does its own load cause them? | Not in one crossover trial: with and without three busy loops, gateways were stalled for 0.2 to 0.6%. |

So a short measurement predicts the next seconds, and moving work away pays. These are **recomputations** from the floor program's two traces, with free moves:

| Design | p99 | p99 in submission order over 40 partitions |
|---|---|---|
| As measured | 57, 44 | 137, 117 |
| A slow partition's work moves after 4 s | 53, 32 | 112, 64 |
| After 250 ms | 49, 28 | 81, 48 |
| Every command goes to two partitions, and the faster counts | 46, 26 | 56, 34 |
| Every command goes through two gateways | 38, 38 | |
| Both | 22, 19 | |

Moving after 250 ms gains most of what a duplicate would, and promise 3 permits only one emitter anyway. Neither slow partitions nor slow gateways can be ignored: only handling both halves the tail.
A starved machine also starves the generator that runs on it, which no change of Beacon can help, so a report must tell those sessions apart.
