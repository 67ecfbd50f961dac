# The replay of standbys beside owners

## Problem

`choke` refused orders, where 0.3.0 refused none. I first suspected the credits, and a slower decision to move the pair. Both were wrong: in six traced runs of
b374f177 on an idle 32-core EPYC machine, the pair had always moved within 100 ms. Five runs refused 0.008% to 0.57% of the commands, and each began to do so 1.6 to 1.9 s after the move.

A trace of the new owner, every 25 ms, showed what happened then. Its matcher went from 47% busy to 100% for hundreds of milliseconds, while the hot pair's rate fell from 1.12M/s to 0.9M/s.
The drain rate rose to almost three times that pair's work. I looked for the additional work in index splits, in the trades at a change of the mid price and in the compiler. It was that of other pairs.

1. The hot pair's standby leaves its overloaded source, and loads on the other shared partition.
2. That replay overloads the partition, so the standbys of the nine small pairs leave it too. Since 0.3.0, every pair that trades has one.
3. They load on the spares, including that of the hot pair. Each replays up to 2 s of 62,500 commands/s.
4. The matcher gives every copy equal turns, so the hot pair gets a fraction of it.

## Options

| Option | Result |
|---|---|
| **Standbys get one of 16 turns while an owner, a target or a takeover has work** | `StandbyReplayTest` refused 5,345 to 5,562 orders in each seed before, and none after. It protects every owner, also during a drain or after a zone's loss. |
| **No new standby of a small pair on the spare of a hot pair** | The event loop still decodes a standby's entries, and that of the hot pair is 80% busy. `StandbyTest` covers it. |
| **A small standby stays while a busier large one leaves** | Removes step 2 for a large standby that has loaded. |
| **A loading standby does not count toward its partition's utilization** | It uses all idle time, so every long replay had looked like an overload. `StandbyTest` covers both. |
| Strict priority | Not built. The standbys of a saturated partition would then not even answer a request to release their memory. |
| Pacing the replay at a fixed rate | Not built. No rate suits both an idle partition and a busy one. |

The changes were timed on real processes only together. These are three alternating runs of `choke` on the EPYC machine; the new build also had the trace, and the other changes up to 096d1303.

| | b374f177 | With the changes |
|---|---|---|
| Refused commands, % | 0.71, 0.019, 0.24 | 0, 0, 0 |
| Worst window of the hot pair, ms | 145, 31, 74 | 17, 17, 13 |
| Response at the cutover, ms | 38, 22, 20 | 23, 18, 16 |
| Small standbys that left their partition | 9, 9, 9 | 0, 0, 0 |
| Steal time, % | 3.8, 0.2, 0.9 | 0.4, 0.4, 0.5 |

One shortened run without standbys had a response of 45 ms, and refused 0.03% just after its cutover. Its snapshot took 211 ms and its catch-up 177.

A standby on a partition without spare time now lags instead of delaying orders. Once it has loaded, its replay counts toward that partition's utilization, so the coordinator moves it.

## The refusals that remain

One later run of `choke` refused 0.96%, while its virtual CPUs waited for the host. In the simulator, an owner at 80% of its capacity was paused once, in three seeds for each duration:

| Pause, ms | 10, 20 or 30 | 40 | 60 | 100 |
|---|---|---|---|---|
| Refused orders, in ms of the demand | 0 | 19 to 29 | 33 to 49 | 90 to 96 |
| Slowest result, ms | up to 38 | 48 | 68 | 111 |

Refusals start where the pause approaches the bound, stay below the demand of the pause itself, and cause no lasting backlog. One pause of the host of about 100 ms would therefore explain that run. It has no trace that could confirm this.
