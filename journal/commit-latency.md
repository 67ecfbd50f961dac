# A shorter commit, and one interval between rounds

## Problem

In `slice`, 0.5.0 took 2.7 to 3.2 ms for a command where [a C program with the same hops](order-path-limits.md) takes 1.1. That note found five changes.
A partition also had two rules that delayed a round, the [commit clock](commit-clock.md) and `RoundPacer`.

All figures are from otherwise idle 32-core EPYC virtual machines, and times are in ms. Variants alternated every 300 ms at the peak of `slice`, on 0.5.0 with the
switches of that note. "Base" is the unchanged path in the same run.

## The restart mark

The prototype stored the mark through a memory mapping. The defect was only the read of the file's size, so the file now stays open, and a mark is one `pwrite`.
A kill cannot split that, a truncated file cannot end the process, and no mapping has to be released. A deleted file returns within 250 ms.
With `pwrite` the p50 was 12.9, 9.2 and 5.5, and with the mapping 16.0, 10.8 and 6.6, in three runs with 14 to 30% of steal time; in the few quiet periods it was 2.23 against 2.32.
`TmpfsRecordTest` covers a kill, a deletion and a full tmpfs.

## When a partition starts its next round

Every row but the first has the new mark, no read between a seal and its sync, and matching of up to 1,024 entries on the event loop. Each cell is one run without steal time.

| Rule | p50 | Cores of all nodes |
|---|---|---|
| Base | 2.85, 2.68, 2.49 | 13.2, 12.6, 12.6 |
| No rule | 1.85, 1.71, 1.61 | 15.1, 14.8, 14.8 |
| The commit clock, with a timeout of 100 µs | 1.94, 1.82, 1.68 | 14.1, 13.9, 13.8 |
| A sleep of 40% of the last round | 2.32, 2.08, 2.00 | 14.2, 14.0, 13.9 |
| Of 66% | 2.75, 2.47, 2.32 | 13.2, 13.0, 12.8 |
| Of 100% | 3.45, 2.83, 2.86 | 12.6, 12.2, 12.0 |
| Base, in the quiet periods of three other runs | 2.96, 3.19, 3.20 | 12.8, 12.9, 13.2 |
| **Rounds that start 200 µs apart**, in those | 2.17, 2.15, 2.20 | 13.3, 13.6, 13.8 |

I expected a limit on the duty cycle to win, because it guarantees slack. It lengthens the rounds, and a command then waits for a round and a sleep twice. In `many-shards`,
66% lowered the event loop from 0.78 to 0.62 cores, and raised the p50 from 4.5 to 5.1.

The interval is as good as the short clock, and needs no second selector, so `CommitClock` and `PrioritySelector` are deleted. Under 14 to 30% of steal time the clock
had the lower p50 in all three runs (12.9, 9.2, 5.5 against 13.1, 13.2, 7.5), but the steal time of the periods differed in the same direction in two of them.
Without the larger inline limit, those runs had 17.5, 11.1 and 7.0; in the few quiet periods it made no difference.

A fixed 200 µs would multiply the rounds on separate machines. The interval is therefore a sixth of the commit time plus the gateways' round trip (`ResultLatency`),
up to the 1 ms that the clock allowed there. **Its effect on packets is not measured on separate machines.** `WriteBudget` remains a rule of its own for the same reason.

## Pinning

| Variant, with the interval of 200 µs | p50 of all periods, at 7, 8 and 3% of steal time | Of the quiet periods |
|---|---|---|
| None | 3.41, 2.88, 2.28 | 2.17, 2.15, 2.20 |
| A core for each event loop | 2.39, 2.76, 1.93 | 1.92, 1.88, 1.73 |
| Only for partitions and replicas | 2.69, 2.84, 2.14 | 2.06, 2.12, 1.87 |
| `SCHED_FIFO` for the event loops | 3.41, 4.00, 2.85 | 2.05, 3.00, 2.20 |
| Nice -15 | 3.42, 2.92, 2.16 | 2.10, 2.17, 2.07 |

The [product version](cpu-affinity.md), commit 058a5955, then ran alternately with the same build without it. Its p50 in `slice` was 1.98, 1.84 and 1.96 against 2.48, 2.54 and 2.08, at
0.5 to 0.8% of steal time against 0.6 to 2.8%. The worst second was 21, 8 and 16 against 15, 22 and 17. Its one run of `capacity` refused 20%, where an earlier run without it refused 2%.
It is not adopted. It may have pinned the matcher to the CPU of the disk's interrupts, which a next attempt should exclude.

## Where the time goes in `slice`

Three alternating runs under one load generator, with at most 0.3% of steal time, no violation and no refusal. The new version is commit e8b3d304. A stage has the p50 and
p99 of its median second at the peak.

| | 0.5.0 | New | Limit |
|---|---|---|---|
| **Settled p50** | 3.02, 3.12, 3.39 | 2.04, 2.14, 2.22 | 1.15, 1.11, 1.14 |
| **Worst second's p99** | 11.4, 13.7, 17.4 | 18.7, 15.8, 20.5 | 1.9, 3.4, 2.3 |
| Gateway to partition and back | 2.62 / 5.8 | 1.83 / 3.7 | |
| Commit | 1.31 / 3.2 | 1.18 / 2.4 | 0.65 |
| A replica's write and sync | 0.49 / 1.6 | 0.36 / 1.3 | 0.31 |
| Matching, with its queue | 0.33 / 2.6 | 0.18 / 1.1 | |
| Cores running and waiting: gateways | 7.07, 0.49 | 7.19, 0.44 | 6.2 |
| Partitions | 3.38, 0.56 | 3.93, 0.35 | 3.7 |
| Replicas | 1.93, 0.54 | 1.97, 0.72 | 1.3 |
| Cores of all nodes | 13.3, 13.5, 13.8 | 14.4, 14.4, 14.6 | 11.0 to 11.2 |

The p50 is 0.69 times that of 0.5.0 and 1.9 times the limit; the floors are 0.65 and 1.5. **The worst second is 1.4 times that of 0.5.0**, against a floor of 0.7.

The changes of this note alone, before the [frames of rows](link-rows.md), had a p50 of 1.98, 1.90 and 2.08 against 3.17, 2.93 and 3.47 (0.62 times), and a worst second of 8, 38 and 11 against 13, 8 and 11.
One run with the rows and the first admission window had 1.85 and 5.8. So later commits may have lost some of the gain; they are not bisected.

**Why the last were last.** In two further runs, most seconds had a p99 of 4 to 6, and two had 13 to 17. In three of those four, the round trip from the gateway had its usual p99 of 4,
and the generator sent on time. The delay therefore arose between a gateway and its clients: in a read or write of either, or in the wait for a session's earlier results.
The shards and load threads are over 80% busy, and shorter commits give them smaller batches. That is the next thing to measure.

## One pair's stalls

In `capacity`, the matching thread takes 360 to 440 ns per command, but at times 570 to 630 for a second or two, which causes the first refusals. In one profile, it ran on CPU 31
for exactly those two seconds, and 178 ns per command were in the kernel, against 12 otherwise. That CPU receives all interrupts of the virtual disk, and a thread that never sleeps stays on it.
A second profile had the same in one half second. Page faults, my first guess, did not occur on that thread.

Four alternating runs kept the partition off that CPU, but the host withheld 17 to 43% of the time, so they decided nothing. No change is made yet.

## Other runs

Each is one run of the new version, unless it says otherwise.

| Scenario | Commit | Steal time | Result |
|---|---|---|---|
| `many-shards`: the partition's cores on 20 pairs; on one pair | 0.5.0, 3 runs | Under 0.1% | 0.93; 0.54 |
| | Before the rows, 3 runs | The same | 0.86; 0.51 |
| | With the rows | The same | 0.75; 0.47 |
| | 85e52bd4 | The same | 0.88; 0.49 |
| `slow-machines` | 85e52bd4 | 15% | Worst second 129, and no refusal. Against the healthy p99 of 15: the partition's stage up to 1.3 times, the gateway's 3.8, the replica's 2.8, the owner's 1.8 |
| | | | The two pauses took 96 and 129. Their takeovers were ordered 90 and 120 after the scheduled start, and took 31. Every other second was under 60. |
| `choke` | With the rows and the first admission window | 0.8% | Response 18, worst second 18; 0.5.0 had 24 and 20 |
| `weak-source` | The same | 0.2% | 10 takeovers with a response of up to 44, and no refusal |
| `long-tail` | The same | 18% | Worst second 60, 2 moves, and no refusal |
| `capacity` | That and later ones, 5 runs | Up to 1.3% | First refusals at 1.4M to 2.2M commands/s |
| `weak-source`, 3 runs alternating with 0.5.0 | cae9ddb6 | Up to 0.8% | **The slowest takeover responded in 54, 56 and 39, against 30, 37 and 43.** The cause is unknown |
| `choke`, 3 runs | cae9ddb6 | Up to 3% | Responses of 17, 20 and 23, and no refusal |
