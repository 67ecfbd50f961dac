# Relieving a saturated partition

## Problem

A snapshot needs the source's CPU, which a saturated source lacks. In `weak-source` on 8d37aaa it took 5.4 s, and the other
pairs stalled for 4.6 s. The goal is relief within 30 ms of the saturation. It is not met.

## Options

`weak-source`, shortened to 4 s with the surge at 1 s. One run each, on 32 cores, in ms. The first three rows are on 6b98b30
and the last on d4494a6.

| Option | Seed | Detection | Hot pair's migration | Its first response | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|---|
| Handoff to a standby on the spare | 617009567 | 176 | 44 | 49 | 103, 100 | 0.8% |
| No standby: snapshot, and the small pairs leave | 810690591 | 181 | 778 | 63 | 950, 190 | 14.9% |
| No standby: the target loads the checkpoint (5c99d11), and the small pairs leave | 44986110 | 109 | 931 | 20 | 700, 279 | 11.6% |
| `--no-migration` | 699257445 | | | | infinite, 594 | 38.9% |

**The standby is the default.** It used to run on a shared partition, from which the pair would need a second move. On the
spare, one handoff ends on an idle partition.

**The checkpoint was reverted.** It frees the source, but the target then spent 844 ms replaying the journal. That time has no
bound as the pair's rate approaches the replay rate. Its better `hot` window is within the noise of single runs.

**Moving the small pairs** remains for a pair without a standby. The guess that each takes milliseconds was wrong on a slow
source: they took 103 to 261 ms, with first responses of 72 to 289 ms, because every step waits for one of the source's rounds.
The run without it did not finish in its time slot, so its gain by itself is unmeasured.

## Detection

A partition reports every 4 ms while its backlog grows, and two reports with a delay confirm a surge. On d4494a6:

| Scenario, shortened | Seed | Baseline p99 | Detection | Migration, of which prepare | First response | Worst window: `hot`, `colocated` |
|---|---|---|---|---|---|---|
| `weak-source` | 627927930 | 6 | 71 | 133, 74 | 36 | 124, 148 |
| `choke`, on a disturbed host | 396189191 | 18 | 56 | 132, 14 | 91 | 240, 64 |

Detection fell from 176 to 71 ms, but the windows did not improve. In both runs small pairs left together with the hot one,
although its handoff alone ended the saturation. They now stay; that change is unmeasured.

One defect was found only here. The demand that a pair lacked while its preload subsided counted as work deferred by a stall,
and hid the next surge: the move began 485 ms after it.

## What remains

The source still opens and authenticates a connection, offers the pair and probes the target, one of its rounds each. A
connection to the standby that is opened and verified in advance would leave only the seal.

## Deeper saturation

Shortened runs on 8d5ea8d plus the outcome codec. In `choke` the source's CPU is restricted from the surge on.

| Scenario | Seed | First response | Cutover p99 | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|
| `weak-source` with `cpu_fraction` 0.15 | 351256239 | 270 | 272 | 266, 219 | 2.7% |
| `choke` with `cpu_fraction` 0.6 | 904830516 | 152 | 696 | 692, 340 | 13.9% |
| The same with `--no-migration` | 542196486 | | | infinite, infinite | 56.7% |

The last run accepted 550,000 of 1,680,000 commands/s, far from the intended 1.2-fold overload, so neither variant was kept as a
scenario.
