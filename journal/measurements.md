# Measurement log

The runs behind [the performance page](../docs/performance.md). None had a violation or an unresolved command. Times are
in ms. Wait is the total time in seconds that the vCPUs waited for the host; above 60 a run is disturbed. Worst is the
worst-window p99. The scenarios ran on several commits, and most were not repeated on the last one.

The last section has the current runs. The sections before [those of 5f24b5f](#runs-of-5f24b5f)
cover version 0.1.0.

## Runs on the code of 5dc5fae

| `slice`, alternating | Seed | Wait | Worst, any population | Settled p99, hot | Cutover p99 | Duration | Pause | Detection |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 784188613 | 7 | 13.4 | 6.4 | 7.3, 13.2 | 132, 180 | 0.15, 0.62 | 210 |
| 72688e0 | 299741675 | 14 | 7.2 | 5.7 | 8.7, 6.2 | 187, 176 | 0.20, 0.78 | 193 |
| `baseline` | 850927755 | 9 | 14.3 | 8.6 | 13.3, 8.1 | 126, 168 | 0.09, 0.65 | 191 |
| 72688e0 | 915963460 | 3 | **47.9** | 5.4 | 5.8, 8.3 | 133, 170 | 0.23, 0.40 | 197 |
| `baseline` | 813832722 | 1 | 17.5 | 8.3 | 8.7, 6.8 | 125, 168 | 0.23, 0.30 | 208 |
| 72688e0 | 377366170 | 1 | 6.0 | 4.4 | 8.5, 5.3 | 129, 151 | 0.27, 0.32 | 192 |
| `baseline` | 660661955 | 2 | 14.5 | 7.4 | 12.0, 6.5 | 130, 205 | 0.15, 0.28 | 191 |
| 5dc5fae | 466781296 | 0 | 11.7 | 4.8 | 7.1, 6.7 | 121, 168 | 0.27, 0.32 | 195 |
| `baseline` | 898682531 | 4 | 23.0 | 10.1 | 17.4, 7.4 | 137, 157 | 0.14, 0.26 | 211 |
| 5dc5fae | 896015452 | 2 | 7.8 | 5.0 | 4.6, 5.2 | 140, 158 | 0.16, 0.29 | 195 |
| `baseline` | 924981244 | 0 | 11.7 | 6.2 | 6.9, 6.5 | 123, 155 | 0.20, 0.29 | 208 |
| 5dc5fae | 566168272 | 1 | 5.2 | 3.8 | 4.0, 4.2 | 153, 194 | 0.44, 0.25 | 192 |

The 47.9 ms window began at 17.5 s and hit every population, with no send lag. That fits a slow flush of the host's disk,
which a probe saw take 35 ms on all three replicas in another run, but this run had no probe.

| Scenario | Commit | Seed (wait) | Figures, in the order of the seeds |
|---|---|---|---|
| `choke` | 72688e0 | 560502921 (7, the first on its VM), 198203756 (1), 644401765 (15), 381606303 (1), 745762058 (9) | Colocated worst 31, 19, 17, 35, 24. The first had a second of 73 before the surge |
| `choke --no-migration` | 72688e0 | 920377855 (1), 611022058 (7), 891323969 (5) | Colocated worst 15, 24, 41; `hot` refused 6%, 44%, 52% |
| `correlated` | ba71e27 | 744340193 (21), 500586775 (12), 198694397 (6) | Worst cutover p99 17, 18, 11 |
| `slow-catch-up` | ba71e27 | 609887673 (105), 265300011 (29), 465250231 (39) | Cutover p99 47, 41; 28, 92; 32, 32 |
| `capacity` | ba71e27 | 309929642 (0), 654408321 (3), 637071502 (1) | Worse second of the 1.4M/s step: 57, infinite, 48 |
| `headroom` | ba71e27 | 579679007 (1), 856388906 (0), 12112969 (5) | Cutover p99 at 1M/s: 22, 100, 13 |
| `overload` | ba71e27, 5dc5fae | 515690021 (19); 38544681 (38), 166326516 (1) | |
| `failover` | 72688e0, 5dc5fae | 526320997 (4); 149496887 (11), 521078969 (4) | |
| `rolling-restart` | ba71e27 | 394073866 (25) | |
| `flood`, `slice-tls` | 72688e0 | 704605034 (1), 204679938 (8) | |
| `venue-local` | 72688e0 | 358040882 (8) | Worst 14, cutover p99 10.2 and 7.6. The policy also moved six small pairs as it came on |
| `crash`, on the second VM | 7b4b12c | 572071711 (14) | Detection 187, worst 190 |

`choke` keeps its rates for C = 1.4M/s, although two of these three `capacity` runs missed that step in one second.

In `headroom` and `choke`, the new owner falls behind for 1 to 4 s at times. I suspected checkpoints on the owner. A trace on
the second VM showed none, but a matching time that varied between 420 and 1,000 ns per entry at an unchanged mix.

## Runs on the code of 265b586

| `slice`, alternating | Seed | Wait | Worst, any population | Settled p99, hot | Cutover p99 | Duration | Pause | Detection |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 215161515 | 27 | 17.5 | 9.1 | 19.2, 15.2 | 128, 178 | 0.23, 0.35 | 204 |
| 265b586 | 787319505 | 7 | 8.0 | 4.7 | 8.8, 8.8 | 121, 203 | 0.21, 0.50 | 192 |
| `baseline` | 60636470 | 1 | 16.3 | 9.4 | 23.9, 10.2 | 145, 171 | 0.09, 0.29 | 203 |
| 265b586 | 136257789 | 19 | 8.0 | 4.9 | 6.3, 8.6 | 113, 182 | 0.27, 0.36 | 199 |
| `baseline` | 236884438 | 1 | 10.6 | 6.8 | 11.4, 5.1 | 153, 167 | 0.23, 0.34 | 205 |
| 265b586 | 740579634 | 2 | **389** | **77** | 7.8, 6.7 | 164, 168 | 0.47, 0.55 | 196 |

The last run's worst windows began at 14.4 s for `hot` and at 27.2 s for the others. Its logs were not kept. The likely cause is
[the writeback of an earlier run's history](sync-latency.md#the-kernels-writeback-of-a-history). Three more runs on a second VM
(631122740, 182547600, 347310200) had no such stall, but that VM was slow throughout.

| Scenario | Seed (wait) | Figures, in the order of the seeds |
|---|---|---|
| `choke` | 323245725 (7), 494561138 (9), 861539571 (14), 316534661 (4), 10972041 (1) | Colocated worst 66, 23, 40, 19, 17 |
| `choke --no-migration` | 897544709 (1), 730968912 (3), 586272058 (3) | Colocated worst 40, 25, 22 |
| `correlated` | 69091762 (2), 672488196 (1), 761186231 (0) | Worst cutover p99 38, 18, 10; colocated worst 42, 14, 19 |
| `venue-local` | 34375530 (3), 355443672 (1), 386030358 (1) | Worst 21, 14, 10 |
| `slow-catch-up` | 166775726 (110), 350426468 (57) | Cutover p99 50, 52; 63, 55. On the second VM (406830465): 174, 96 |
| `capacity` | 686310000 (71) and 633776121 (1), both at d243c35; 228733134 (3) | 1.0M, 1.4M, 1.4M |
| `overload`, `headroom`, `failover` | 27154864 (61), 552849479 (11), 772343652 (18) | |
| `crash`, on the second VM | 644244551 | 8% steal in one sample. Detection median 6,510, worst 12,810, and the paused gateway's infinite recovery: both deduced, not shown, to be defects of the report, see `migration-policy.md` and `fault-injection.md` |

## `slice`, alternating with the `baseline` tag (ede98f0)

| Commit | Seed | Wait | Worst, any population | Settled p99, hot | Cutover p99 | Duration | Pause | Detection |
|---|---|---|---|---|---|---|---|---|
| ede98f0 | 957030623 | 93 | 23.8 | 13.2 | 23.8, 9.2 | 144, 234 | 0.21, 0.91 | 197 |
| d463b38 | 758054730 | 101 | 19.2 | 12.7 | 10.4, 11.1 | 159, 202 | 0.49, 0.87 | 193 |
| ede98f0 | 62236574 | 79 | 17.3 | 9.2 | 20.2, 10.2 | 172, 197 | 0.24, 1.66 | 198 |
| d463b38 | 504365125 | 15 | 23.9 | 8.9 | 10.2, 8.2 | 134, 176 | 0.21, 0.32 | 206 |
| ede98f0 | 828164263 | 14 | 27.0 | 9.3 | 46.1, 7.2 | 158, 171 | 0.45, 0.67 | 209 |
| d463b38 | 477347379 | 11 | 12.5 | 8.2 | 8.8, 11.6 | 126, 221 | 0.22, 0.44 | 206 |

Only the first cutover differs beyond the noise: 20 to 46 before, 9 to 10 after.

## `choke` at de1d0e7

These runs precede e16b039, which raises a saturated partition's goodput. Lists are `hot`, `colocated`, `shared_session`, `other`.

| Migration | Seed | Wait | Worst | Settled p99 | Hot refused |
|---|---|---|---|---|---|
| yes | 702313840 | 7 | infinite, 35, 241, 35 | 938, 9.0, 78, 8.3 | 21% |
| yes | 625662407 | 3 | infinite, 81, 272, 50 | 204, 7.8, 28, 11 | 18% |
| yes | 881037638 | 2 | infinite, 77, 266, 62 | 196, 7.3, 36, 11 | 17% |
| no | 252316310 | 3 | infinite, 61, 161, 43 | infinite, 31, 120, 36 | 52% |
| no | 47324779 | 1 | infinite, 44, 153, 51 | infinite, 20, 92, 7.6 | 40% |
| no | 59908679 | 3 | infinite, 67, 253, 76 | infinite, 34, 147, 38 | 53% |

## Other runs

| Scenario | Commit | Seed | Wait | Figures, where the performance page does not give them |
|---|---|---|---|---|
| `capacity` | 2547e93 | 795997216 | 18 | 1.0M/s, p99 16; goodput above it 0.85M to 1.21M/s |
| `capacity` | 2547e93 | 965933665 | 1 | 1.0M/s, p99 46; 1.02M to 1.42M/s |
| `capacity` | e26dc73 | 252971133 | 2 | 0.6M/s; refusals in the first second of the 1.0M/s step |
| `capacity` | 437c83e | 236378130 | 511 | 0.6M/s |
| `capacity` | d463b38 | 32318429 | 4 | 1.0M/s, p99 8.4; 1.14M to 1.80M/s |
| `choke` | 2547e93 | 629252665 | 4 | Superseded: rates for a capacity of 2.2M/s. Colocated worst 4,227, send lag 4,178 |
| `choke --no-migration` | 2547e93 | 343117484 | 28 | Superseded likewise. Colocated worst 1,032 |
| `overload` | 2547e93 | 574457699 | 0 | Superseded: 3.3M/s offered. Goodput 1.1M to 1.4M/s; p99 819 six seconds after the surge |
| `overload` | de1d0e7 | 333750665 | 3 | |
| `slow-catch-up` | 2547e93 | 743572565 | 21 | Superseded by ab135b6. Cutover p99 676, 836; colocated worst 7,438 |
| `slow-catch-up` | de1d0e7 | 493292975 | 99 | Cutover p99 38, 60; colocated worst 54 |
| `slow-catch-up` | de1d0e7 | 166597105 | 10 | Cutover p99 31, 114; colocated worst 58 |
| `correlated` | 2547e93 | 456114868 | 6 | |
| `failover` | 2547e93 | 426242312 | 8 | Cutover p99 6, 8, 12, 36 |
| `venue-local` | e26dc73 | 763327431 | 107 | Cutover p99 194, 504; hot worst 1,081. Before 8237638, which repeats a spare's warm-up |
| `headroom` | e26dc73 | 141364874 | 14 | Durations 3,716 and 6,005; pauses 0.60 and 1.69 |
| `rolling-restart` | e26dc73 | 820731923 | 100 | |
| `crash` | 437c83e | not recorded | 11 | Hot worst 2,621; detection median 10,998, worst 21,424, not investigated |
| `websocket` | 437c83e | 238864025 | 35 | |
| `websocket-binary` | 437c83e | 981827788 | 1 | |
| `mixed-protocol` | 437c83e | 803180733 | 11 | |
| `fix` | 437c83e | 678802539 | 2 | |
| `slice-tls` | d463b38 | 629074534 | 8 | Colocated worst 104 |

## Peers

Aeron Cluster ran once, directly before the `capacity` run of e26dc73 (wait 2). Its p99 was 1.5 at 200,000/s, 2.2 at
1.0M/s, 7.3 at 2.0M/s and 1,029 at 3.0M/s.

| `MatchingBenchmark`, ns per command | Seed | `SMALL`: Beacon | exchange-core | `DEEP`: Beacon | exchange-core |
|---|---|---|---|---|---|
| e26dc73, 3 forks | not recorded | 171, 166, 165 | 115, 135, 119 | 285, 280, 333 | ended by a timeout |
| de1d0e7 | 28993 | 179 | 138 | 298 | 480 |

## Runs on a second machine

An otherwise idle VM of the same type, commit d463b38. Wait is the steal time in seconds. No run had a violation or an
unresolved command. The `choke` runs replace the earlier ones in `docs/performance.md`, which preceded the write offload.
The three runs with migration came first; they did not alternate with the others.

| Scenario | Seed | Wait | Result, ms |
|---|---|---|---|
| `choke` | 2027851 | 12 | Colocated worst 79, cutover p99 639, 7% of `hot` refused |
| `choke` | 831784328 | 10 | 47, 606, 7% |
| `choke` | 817039527 | 46 | 169, 1,425, 15% |
| `choke --no-migration` | 12732635, 703519000, 620648200 | 25, 7, 33 | Colocated worst 205, 157, 334 |
| `venue-local` | 738535920 | 157 | Baseline p99 31, settled 104, worst window 369, cutover p99 52 and 101, not throttled |
| `slice-tls` | 571141511 | 38 | Settled p99 52, worst window 139, cutover p99 27 and 68 |
| `websocket-capacity` | 811479790 | not recorded | Worst second per step of 50, 100, 200, 300 and 400 thousand/s: 5, 8, 29, 18, 110 |
| `fix-capacity` | 868347823 | not recorded | Per step of 10, 20, 30, 45 and 60 thousand/s: 7, 12, 12, 24, 28 |

`crash` had this recovery in one earlier run at a tenth of the rate, on a loaded machine (median / worst): partition
killed 127 / 433, paused 458 / 757, cut off 407 / 975; two nodes at once 679 / 1,788; gateway 909 / 2,074.

## Scenario files that changed after a miss

`headroom` was lowered to 700,000/s after its run at 1M/s, and is back at 1M/s, the rate that the target names.

`slow-catch-up` first gave the target 10% of a core for 40 s; commit 04161a0 changed that to a stated replay rate of
160,000/s and 50 s. The first file, run once on the code of d463b38 (seed 873768850), had no violation and refused 36% of
`hot`. Its first migration completed in 10.6 s with a cutover p99 of 43. Its second took 15.0 s and completed only as the
load ended, so that run does not show convergence at the full rate for such a target.

## Figures published with 0.1.0 (8d37aaa)

The floors and goals in this section are those of that version.

Times are in ms. "Infinite" means that over 1% of the commands were still refused after their last attempt.

A run is **disturbed** if the vCPUs waited over 60 s in total for the host. Such runs are included. **Latency depends on the
host.** On a second VM of the same type, with a contended host and other work, `slice` had a worst window of 13 to 63 and
`choke` missed its floor in most runs. A large writeback to the journal's disk [stalls every pair](../docs/deployment.md#disk).

### Targets

`slice` has 6,000 connections and 320,000 commands/s at its peak, 200,000/s of them on a pair with 2.1M resting orders.
In one of its 6 runs, every population had a worst window of 42 to 48, outside both migrations. The cause is not known; the
other five had 5.2 to 12.

| Measure | Floor | Goal | Median | Worst | Runs | Result |
|---|---|---|---|---|---|---|
| Violations and unresolved commands | 0 | 0 | 0 | 0 | All on this page | Met |
| `slice`: worst-window p99, worst population | 50 | 5 | 7.5 | 48 | 6 | Floor met |
| `slice`: p99 of a run's slower cutover | 50 | 5, and 2× settled | 7.7 | 8.7 | 6 | Floor met; within 2× settled |
| `slice`: refused | 0.1% | 0 | 0 | 0 | 6 | Goal met |
| `slice`: settled p99 of `hot` | 10 | 0.7 (half of Aeron's) | 4.9 | 5.7 | 6 | Floor met |
| Snapshot pause, 2M orders | 5 | 0.2 | 0.36 | 0.78 | 6 | Floor met |
| Snapshot pause, 10M orders | 5 | 0.2 | 1.0 | 2.3 | 3 | Floor met |
| Threshold to migration start, `slice` | 1,000 | 250 | 194 | 197 | 6 | Goal met |
| Migration, 2M orders at 200,000/s | 3,000 | 500 | 169 | 194 | 6 | Goal met |
| `choke`: `colocated` worst-window p99 | 50 | 5 | 24 | 35 | 5 | Floor met, but [not on a contended host](#overload-with-and-without-migration) |
| Recovery, owner killed (`crash`, 8 faults) | 3,000 | 250 | 123 | 836 | 1 | Floor met; goal at the median |
| Recovery, owner paused (`crash`, 7 faults) | 3,000 | 750 | 409 | 522 | 1 | Goal met |
| Recovery, owner cut off (`crash`, 9 faults) | 3,000 | 750 | 424 | 572 | 1 | Goal met |
| One pair with p99 under 50 ms (`capacity`, 48 connections) | 500,000/s | 4.0M/s (2× Aeron's) | 1.0M/s | 1.0M/s | 3 | Floor met |
| [Matcher](../docs/matcher-performance.md), 1,000 orders, speed relative to exchange-core | 1 | 2 | 1.12 | 1.09 | 3 | Floor met |
| Matcher, 2M orders | 1 | 2 | 1.84 | 1.77 | 3 | Floor met |
| [Memory per resting order](../docs/matcher-performance.md#memory-and-snapshots) | 128 B | 80 B | 77 B | | 1 | Goal met |
| [`venue`: cutover p99 at 1.4M/s](../docs/deployment.md#measurements) | 50 | 2× settled | see the link | | 5 | **Floor missed** |

The latency goals are missed because the p99 is already 3.3 to 3.7 without a surge; see the
[analysis](latency.md). One pair's rate is limited by [its partition's thread](capacity.md).

Each `slice` run alternated with one of the tag `baseline`, whose median and worst were: worst window 14 and 23, cutover p99
13 and 17, settled p99 7.8 and 10.

### Other scenarios

Several have a cutover p99 above the 50 ms of the [promises](../docs/guarantees.md). That figure includes the retries of refused
commands; "first answer" ends at a command's first ack or refusal.

| Scenario | Connections | Runs | Result |
|---|---|---|---|
| `slow-catch-up` | 6,000 | 3, one disturbed | All 6 migrations complete, throttled, in 8 to 12 s. A run's worst cutover p99: median 47, **worst 92**; first answer 40 and 65. 20 to 22% of `hot` is refused. Worst window, median and worst: `hot` infinite, `colocated` 24 and 25, `shared_session` 28 and 58, `other` 22 and 24. |
| `correlated` | 96 | 3 | 15 or 16 migrations each. Cutover p99: median 6, worst 18. Detection: at most 194. Worst window, median and worst: `hot` 18 and 21, `colocated` 12 and 16. |
| `failover` | 6,000 | 3 | Recovery, median and worst: owner killed 91 and 93, owner paused 404 and 408, journal replica killed 13 and 16, gateway killed 573 and 602. |
| `crash` | 6,000 | 1, on the second VM | 81 faults; 151 migrations complete and 40 abort. The longest recoveries are from a paused gateway, 1,843, and a cut-off one, 2,114. |
| `overload` | 48 | 3 | Goodput 1.2M to 1.9M/s of 2.1M/s. The p99 is 5 to 10 again one second after the surge. |
| `headroom` | 60 | 3 | 10.1M orders move in 0.6 to 0.7 s during the ramp, with a cutover p99 of 8 to 15. At 1M/s they move in 1.2 to 1.7 s, with a cutover p99 of 22, and **100 at worst**. That rate is near the thread's limit on this book: 0.5 to 7% of `hot` is refused, mostly outside the migrations. |
| `flood` | 43 | 1 | Worst window 11 beside a flooding session, and 74 when the fill-or-kill scans begin. |
| `venue-local` | 60,000 | 3 | Nothing refused. Median and worst: worst window 14 and 21, cutover p99 9.4 and 12.4, settled p99 7.7 and 8.3; settled p50 of `hot` 3.8 and 3.9, its p99 6.5 and 7.3 (11.8 beside builds on 8 cores). |
| `rolling-restart` | 6,000 | 1 | 19 restarts and 83 migrations, with a cutover p99 of 6, and 52 at worst. Longest latency: 1,155 for a gateway, 52 for other roles. |

### Protocols and TLS

The tables have one run each, at commit `437c83e` or earlier.

| Scenario | Connections | Commands/s | Settled p50 | Settled p99 | Worst window | Cutover p99 |
|---|---|---|---|---|---|---|
| `websocket-binary` | 200 | 50,000 | 1.7 | 2.7 | 3.4 | |
| `websocket` | 200 | 50,000 | 1.8 | 3.0 | 13 | |
| `fix` | 32 | 10,000 | 3.8 | 6.0 | 11 | 7.5 |
| `mixed-protocol` | 432 | 37,500 | 1.9 | 4.6 | 6.2 | 7.6, 5.7 |

| Capacity of one gateway | Connections | Highest step with p99 under 50 in every second | p99 there | Next step |
|---|---|---|---|---|
| `websocket-capacity` | 200 | 300,000/s | 15 to 18 | 400,000/s is sustained, with a p99 of 110 in its first second |
| `fix-capacity`, 4 FIX threads | 32 | 60,000/s | 19 to 28 | Not tried |

The binary protocol's limit per gateway was not reached: in `capacity`, two gateways carry the partition's whole rate.

With TLS, one run of `slice` had a worst window of 38 and a cutover p99 of 8 and 11. Its **settled p99 of 16** misses the
floor: the gateway shards and load threads are nearly saturated.

### Overload with and without migration

In `choke` (60 connections), one pair steps to 1,120,000 commands/s on a partition whose nine other pairs total 562,500/s.
Each cell is the median and the worst of 5 runs with migration, or of 3 without.

| Population | Worst-window p99, migration | Without | Settled p99, migration | Without | Refused, migration | Without |
|---|---|---|---|---|---|---|
| `hot` | 692, 1,237 | infinite | 65, 252 | infinite | 3%, 9% | 44%, 52% |
| `colocated` | 24, 35 | 24, 41 | 16, 30 | 18, 27 | 0, 0.04% | 0 |
| `shared_session` | 83, 104 | 63, 107 | 26, 48 | 50, 97 | 0 | 0 |
| `other` | 16, 26 | 24, 41 | 12, 19 | 15, 22 | 0 | 0 |

Admission control alone protects the other pairs; the migration is what ends most of the hot pair's refusals. It starts 0.1 s
after the threshold and takes 0.3 to 0.4 s. The backlog of that time then drains on the target, so the hot pair's **cutover
p99 is 688**, and 1,180 at worst; first answer 84, and 115 at worst.

The scenario keeps about 24 cores busy. Three of four other runs, as the first or second on a new VM whose vCPUs waited 25 to
71 s for the host, gave `colocated` [65 to 219](overload.md#the-storm-after-the-cutover).

### Peers

Aeron Cluster, with 3 members at file sync level 1, echoes messages: it has no gateway and no matching, and it busy-spins.
It ran directly after each of the three runs of `capacity`, on the same VM.

| | Beacon | Aeron Cluster |
|---|---|---|
| Highest step with a p99 under 50 ms | 1.0M, 1.0M, 1.4M/s | 2.0M/s in each |
| Goodput above that | 1.3M to 2.1M/s | 2.3M to 2.7M/s |
| p99 at 1.0M/s; Beacon's is the worse of the step's two seconds | 6.5, 17, 6.8 | 1.9, 1.8, 3.5 |
| p99 at 200,000/s | see `slice` | 1.4, 1.3, 1.3 |

For exchange-core, see [matcher performance](../docs/matcher-performance.md).

## Runs of 5f24b5f

One run each on an otherwise idle 32-core VM, with 0 to 6% of steal time and no violation. The seeds are not recorded here.
Worst is that of the worst population, unless one is named.

| Scenario | Figures |
|---|---|
| `memory-limit` | Worst: `colocated` 5.3, `other` 5.7 |
| `slice` | Worst 97 |
| `mass-cancel` | Worst 49.7 |
| `fill-or-kill-burst` | Worst 5.7 |
| `choke` | Worst 52, cutover p99 25, 0.16% refused |
| `capacity` | 1.4M/s |
| `weak-source` | Worst: `hot` 205, `colocated` 123. First response 43 |
| `growing-book` | Worst 30. The migration began 238 ms into the surge |
| `venue-local` | Worst 122 |
| `slow-catch-up` | Cutover p99 139, first response 118 |
| `staggered-surges` | Worst 84, no reversed migration |

## Runs of 67142b3

All 26 runs of one series on a new, otherwise idle 32-core VM, in their order within each table. None had a violation or an
unresolved command. Worst lists `hot`, `colocated`, `shared_session` and `other`. Refused is that of the worst population.
8d37aaa does not report steal time; its runs had a wait of 1 to 8 s.

| `slice` | Seed | Steal | Worst | At second | Settled p50, p99 of `hot` | Refused | Cutover p99 | Duration | Pause | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 8d37aaa | 457806888 | | 8.8, 8.4, 8.8, 7.9 | 27.6 | 2.45, 5.6 | 0 | 8.5, 5.2 | 153, 167 | 0.45 | 12.7 |
| 67142b3 | 993454069 | 42% | 461, 256, 222, 247 | 6.2 | 58.6, 194 | 2.3% | 473, 504 | 40, 1,086 | 12.2 | 8.7 |
| 8d37aaa | 306025454 | | 6.8, 7.0, 6.6, 6.9 | 18.3 | 2.40, 5.0 | 0 | 8.7, 6.9 | 133, 153 | 0.30 | 12.4 |
| 67142b3 | 364791516 | 0% | 136, 151, 124, 116 | 12.5 | 2.53, 12.0 | 0.012% | 8.0, 11.0 | 8.7, 203 | 0.67 | 13.5 |
| 8d37aaa | 722799680 | | 6.6, 6.2, 6.6, 6.4 | 13.7 | 2.43, 4.8 | 0 | 5.1, 7.2 | 128, 160 | 0.53 | 12.5 |
| 67142b3 | 706245435 | 1% | 20, 20, 19, 19 | 16.1 | 2.67, 10.5 | 0 | 6.2, 11.6 | 9.5, 182 | 0.38 | 13.9 |
| 67142b3 | 70952701 | 8% | 18, 15, 18, 15 | 18.1 | 5.21, 11.1 | 0 | 7.3, 12.3 | 12, 221 | 1.84 | 13.0 |
| 67142b3 | 550759192 | 0% | 73, 81, 70, 41 | 8.2 | 2.38, 9.8 | 0 | 8.1, 5.2 | 11, 175 | 0.70 | 13.4 |

On 67142b3 the first migration went to a standby. The first response equals the cutover p99, except in the run with 42% of
steal time, the first of 67142b3 on that VM: 183 and 181. The last run had a second spike, at 22.0 s. The spikes reach `other`
too, so a stall of the hot pair's matcher alone does not explain them. Their cause was not investigated in this series.

| `choke` | Seed | Steal | Worst | Refused | Hot pair's cutover p99 | First response | Duration | Other migrations |
|---|---|---|---|---|---|---|---|---|
| 8d37aaa | 95465674 | | 410, 17, 61, 16 | 2.1% | 262 | 86 | 355 | 0 |
| 67142b3 | 764337345 | 6% | 53, 21, 34, 19 | 0.15% | 18 | 18 | 17 | 3 |
| 8d37aaa | 359001417 | | 537, 15, 81, 19 | 2.7% | 496 | 83 | 305 | 0 |
| 67142b3 | 931682735 | 0% | 270, 28, 56, 28 | 1.3% | 389 | 63 | 31 | 2 |
| 8d37aaa | 32191547 | | 1,004, 18, 188, 16 | 4.4% | 1,012 | 100 | 317 | 0 |
| 67142b3 | 300970599 | 0% | 18, 17, 16, 9.0 | 0 | 17 | 17 | 23 | 0 |

On 67142b3 the hot pair's migration began 40, 223 and 94 ms into the surge; the latest start gave the worst run.

| Scenario | Seed | Steal | Figures |
|---|---|---|---|
| `memory-limit` | 158769218 | 8% | Worst infinite, 49.7, 48, 40. Cutover p99 39 |
| `memory-limit` | 614547269 | 0% | Worst infinite, 5.4, 6.3, 5.4. Cutover p99 6.5 |
| `memory-limit` | 768330530 | 0% | Worst infinite, 5.3, 4.8, 4.2. Cutover p99 7.9 |
| `memory-limit` | 589176949 | 0% | Worst infinite, 6.5, 5.2, 5.3. Cutover p99 7.7 |
| `memory-limit` | 307076393 | 0% | Worst infinite, 4.6, 4.9, 4.3. The report lists no migration; not investigated |
| `venue-local` | 572768583 | 0% | Worst 76, 92, 65, 10, at 8.9 s. 0.012% refused. 22 migrations, at worst: cutover p99 11.2, duration 246 |
| `venue-local` | 528364415 | 0% | Worst 75, 61, 71, 9.9, at 9.1 s. 0.038% refused. 13 migrations, at worst: cutover p99 18.6, duration 317 |
| `venue-local` | 149537447 | 0% | Worst 69, 56, 58, 9.3, at 17.1 s. 0.015% refused. 40 migrations, at worst: cutover p99 13.7, duration 287 |
| `capacity` | 903245993 | 0% | 1.8M/s, p99 9.2; goodput above it 1.7M to 2.1M/s |
| `capacity` | 891765104 | 1% | 1.8M/s, p99 16.5; 1.9M to 2.1M/s |
| `mass-cancel` | 361432227 | 3% | Worst 42, 42, 41, 39, at 18.3 s. 0.003% refused. Cutover p99 7.8, 8.7; duration 9.3, 368; pause 1.28 |
| `capacity` | 324125683 | 3% | 1.8M/s, p99 39; 1.6M to 1.9M/s |

Each `memory-limit` run refused 80% of `hot`, whose book is at the limit. The worst window of `mass-cancel` includes the
reconnection of 8,000 sessions at 19 s, and none of the mass cancels.

## Commit 86d3ded

Consecutive runs on an idle 32-core VM, without a violation or an unresolved command. Times are in ms.

| Scenario | Seed | Worst window | Slowest cutover p99 | Migrations | Steal time |
|---|---|---|---|---|---|
| `venue-local` | 460062135 | 36.9 | 35.8 | 41 | 9% |
| `venue-local` | 846151951 | 14.0 | 16.0 | 19 | 2% |
| `venue-local` | 52330599 | 13.6 | 18.7 | 72 | 0% |
| `venue-local` | 878686473 | 12.5 | 13.6 | 22 | 0% |
| `venue-local` | 383915204 | 24.3 | 29.8 | 128 | 0% |
| `slice` | 964952491 | 22.5 | 6.4 | 2 | 0% |

The first two migrations of each `venue-local` run moved pairs of about 80 commands/s, all with `sourceCost=1.25` and
`targetCost=0.962`, from partitions with a utilization of 0.00. That was not investigated.

## Commits aa9d41b8 to 9a3e27bb

Consecutive runs on idle 32-core VMs, as `tools/run_scenarios.py` prints them. One run each of `aa9d41b8`, without steal time, had worst
windows of 24 (`slice`), 16 (`venue-local`, with 116 migrations), 17 (`mass-cancel`), 56 (`growing-book` without standbys, in every second after
the operator's move), 32 (`slice` on 16 cores), 60 (`slice-tls`) and 74 (`slow-owner`).

| `dd7f6a94` | Run 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `capacity`: highest passing step, M/s | 2.2 | 3.0 | 1.8 | 1.4 | 2.2 |
| The last step before the first failing one | 2.2 | 2.2 | 1.8 | 1.4 | 1.4 |
| Aeron, directly afterwards | 2.0 | 2.0 | 2.0 | 1.5 | 2.0 |
| `fill-or-kill-burst`: worst window | 6.1 | 5.7 | 4.0 | 5.3 | 5.4 |
| `mass-cancel`: worst window | 15.4 | 15.8 | 13.7 | 31.6 | 14.3 |

Every run of `capacity` had a second with 2.8M results or more, and failing seconds often alternate with passing ones. So a periodic stall, not
the matcher's rate, seems to set the figure. Checkpoints, which are at least 2 s apart, are the untested suspect.

`c3372b8d`:

```
slice errors=0 worst=15.5/15/15.2/14.3 p50=3.95 refused%=0 cores=14 steal%=6 moves/reversed=13/0 delay=- cutover=26.6 response=26.6 duration=192 pause=0.528
venue-local errors=0 worst=35.1/20.4/34.6/17.9 p50=8.45 refused%=0 cores=18.1 steal%=3 moves/reversed=34/0 delay=- cutover=22.7 response=22.7 duration=431 pause=1.37
slice errors=0 worst=14.3/16.6/14/17.9 p50=2.24 refused%=0 cores=14.5 steal%=0 moves/reversed=2/0 delay=215 cutover=8.19 response=8.19 duration=201 pause=0.959
venue-local errors=0 worst=12.2/14.4/12.4/10.6 p50=6.17 refused%=0 cores=17.4 steal%=0 moves/reversed=32/0 delay=- cutover=15 response=15 duration=274 pause=0.515
slice errors=0 worst=13.2/12.8/13.7/13.6 p50=2.06 refused%=0 cores=14.5 steal%=0 moves/reversed=2/0 delay=230 cutover=10 response=10 duration=179 pause=0.256
venue-local errors=0 worst=14.7/11.6/15.1/10.7 p50=6.14 refused%=0 cores=17.4 steal%=0 moves/reversed=46/0 delay=- cutover=18.7 response=18.7 duration=338 pause=0.964
slice errors=0 worst=6.33/16.6/5.47/6.75 p50=1.98 refused%=0 cores=14.3 steal%=0 moves/reversed=2/0 delay=225 cutover=8 response=8 duration=178 pause=1.07
venue-local errors=0 worst=13.6/17/14.2/10.6 p50=5.98 refused%=0 cores=17 steal%=0 moves/reversed=12/0 delay=- cutover=17.4 response=17.4 duration=262 pause=0.782
slice errors=0 worst=8.89/10/8.7/10.4 p50=1.96 refused%=0 cores=14.2 steal%=0 moves/reversed=2/0 delay=213 cutover=7.81 response=7.81 duration=172 pause=0.232
venue-local errors=0 worst=14.8/18.9/13.7/11.8 p50=6.75 refused%=0 cores=17.9 steal%=0 moves/reversed=33/0 delay=- cutover=18.6 response=18.6 duration=292 pause=1.74
```

`4cdd4e00`, and `9a3e27bb` for `crash`:

```
choke errors=0 worst=67.6/66/70.7/59.9 p50=8.64 refused%=0 cores=15.7 steal%=2 moves/reversed=1/0 delay=48.2 cutover=37.4 response=37.4 duration=19.3 pause=0
weak-source errors=0 worst=137/85/85/79.4 p50=2.69 refused%=0.17 recovery=37 cores=11.3 steal%=3 moves/reversed=11/0 delay=102 cutover=79.4 response=79.4 duration=88.9 pause=0
slow-owner errors=0 worst=62.5/21.4/62.5/8.13 p50=2.06 refused%=0 recovery=56 cores=10.7 steal%=1 moves/reversed=2/0 delay=41.8 cutover=12.1 response=12.1 duration=227 pause=0.945
choke errors=0 worst=64.3/41.7/42.5/22.4 p50=6.69 refused%=0.0275 cores=14.7 steal%=1 moves/reversed=1/0 delay=85.4 cutover=61.7 response=61.7 duration=24.1 pause=0
weak-source errors=0 worst=169/165/143/141 p50=2.3 refused%=0.233 recovery=76 cores=10.9 steal%=1 moves/reversed=11/0 delay=166 cutover=108 response=106 duration=39.6 pause=0
slow-owner errors=0 worst=91.1/66/92.2/5.12 p50=1.74 refused%=0 recovery=38 cores=10.4 steal%=0 moves/reversed=2/0 delay=- cutover=10.9 response=10.9 duration=175 pause=0.5
choke errors=0 worst=154/53.2/72.2/44.5 p50=6.05 refused%=0.797 cores=15.1 steal%=0 moves/reversed=1/0 delay=69.1 cutover=18.6 response=18.6 duration=6.24 pause=0
weak-source errors=0 worst=59.4/60.4/59.9/54 p50=2 refused%=0 recovery=26 cores=11 steal%=0 moves/reversed=11/0 delay=70.9 cutover=64 response=64 duration=76.7 pause=0.357
slow-owner errors=0 worst=68.1/39.2/67.6/6.75 p50=1.92 refused%=0 recovery=61 cores=10.9 steal%=0 moves/reversed=2/0 delay=- cutover=7.46 response=7.46 duration=182 pause=4.25
choke errors=0 worst=16.5/13.2/15.4/10.7 p50=6.3 refused%=0 cores=15.2 steal%=0 moves/reversed=1/0 delay=48 cutover=10.8 response=10.8 duration=8.76 pause=0
weak-source errors=0 worst=191/133/122/117 p50=2.29 refused%=0.281 recovery=62 cores=10.8 steal%=1 moves/reversed=11/0 delay=151 cutover=115 response=114 duration=66 pause=0
slow-owner errors=0 worst=87/67.1/87/11.8 p50=2.02 refused%=0 recovery=54 cores=10.7 steal%=0 moves/reversed=2/0 delay=- cutover=8.1 response=8.1 duration=267 pause=2.27
choke errors=0 worst=28.5/20.2/27.1/12.5 p50=6.66 refused%=0 cores=15 steal%=1 moves/reversed=1/0 delay=65.3 cutover=22.3 response=22.3 duration=11.5 pause=0
weak-source errors=0 worst=120/63/78.8/54.3 p50=1.83 refused%=0.287 recovery=36 cores=10.1 steal%=0 moves/reversed=11/0 delay=96.3 cutover=73.2 response=63.5 duration=78.3 pause=0
slow-owner errors=0 worst=121/97.8/118/5.92 p50=2.02 refused%=0 recovery=109 cores=10.8 steal%=0 moves/reversed=2/0 delay=- cutover=7.39 response=7.39 duration=201 pause=1.04
crash errors=0 worst=1376/1212/1360/1155 p50=3.42 refused%=0.69 recovery=54/128/9/5/166/11/3/152/11/7/13/157/12/7/145/11/112/144/9/7/436/140/11/57/147/10/6/123/7/10/26/130/7/130/140/10/95/124/7/131/28/6/8/134/3/12/103/4/8/124/16/39/8/39/3/6/36/4/44/47/1393/143/3/142/158/405/361/8/7/1278/8/128/128/366/366/401/401/535/535/19/19 cores=13.3 steal%=3 moves/reversed=198/7 delay=253 cutover=1393 response=1180 duration=2614 pause=2.57
```

`0aabf4a` (0.2.0), alternately with the next runs:

```
slice errors=0 worst=17.9/20/20.4/21.2 p50=2.22 refused%=0 cores=14.6 steal%=0 moves/reversed=2/0 delay=219 cutover=11.7 response=11.7 duration=188 pause=1.45
choke errors=0 worst=14.4/11.3/22.5/23.4 p50=5.34 refused%=0 cores=15.2 steal%=0 moves/reversed=1/0 delay=73.4 cutover=15 response=15 duration=7.8 pause=0
capacity errors=0 worst=-/-/-/inf p50=9.6 refused%=5.32 cores=11.9 steal%=0 rate=2200499
slice errors=0 worst=10.8/11.2/10.2/11.1 p50=2.17 refused%=0 cores=14.4 steal%=0 moves/reversed=2/0 delay=212 cutover=12.8 response=12.8 duration=172 pause=0.315
choke errors=0 worst=18.7/12.4/18.3/10.6 p50=5.73 refused%=0 cores=14.7 steal%=1 moves/reversed=1/0 delay=82 cutover=20.1 response=20.1 duration=9.65 pause=0
capacity errors=0 worst=-/-/-/inf p50=14.6 refused%=1.88 cores=11.8 steal%=1 rate=1800488
slice errors=0 worst=22.9/19.7/22.4/19.6 p50=2.29 refused%=0 cores=14.3 steal%=0 moves/reversed=2/0 delay=245 cutover=8.38 response=8.38 duration=170 pause=0.604
choke errors=0 worst=52.5/16.1/51.5/10.8 p50=5.02 refused%=0 cores=14.9 steal%=0 moves/reversed=1/0 delay=77.9 cutover=58.6 response=58.6 duration=44.7 pause=0
capacity errors=0 worst=-/-/-/inf p50=14.6 refused%=9.02 cores=11.5 steal%=0 rate=1799587
```

`54e11280`:

```
slice errors=0 worst=14.2/14.3/14.5/14.3 p50=2.38 refused%=0 cores=14.5 steal%=1 moves/reversed=2/0 delay=241 cutover=10.3 response=10.3 duration=192 pause=2.97
choke errors=0 worst=41.2/12.3/34/10 p50=5.38 refused%=0.054 cores=14.9 steal%=0 moves/reversed=1/0 delay=89.5 cutover=53.5 response=50.7 duration=15.9 pause=0
capacity errors=0 worst=-/-/-/inf p50=11.8 refused%=4.17 cores=11.6 steal%=1 rate=1801132
slice errors=0 worst=13.6/10.2/15/12.9 p50=2.17 refused%=0 cores=14.6 steal%=0 moves/reversed=2/0 delay=199 cutover=6.14 response=6.14 duration=205 pause=0.465
choke errors=0 worst=20.7/10.6/20.1/9.34 p50=5.44 refused%=0 cores=14.9 steal%=0 moves/reversed=1/0 delay=90 cutover=20 response=20 duration=13.7 pause=0
capacity errors=0 worst=-/-/-/inf p50=13.3 refused%=6.39 cores=11.5 steal%=2 rate=2201093
slice errors=0 worst=9.28/13.1/9.34/9.41 p50=2.13 refused%=0 cores=14.5 steal%=0 moves/reversed=2/0 delay=223 cutover=7.33 response=7.33 duration=191 pause=0.765
choke errors=0 worst=22.3/15/19.8/12.2 p50=6.14 refused%=0 cores=14.8 steal%=1 moves/reversed=1/0 delay=84.6 cutover=25.7 response=25.7 duration=7.08 pause=0
capacity errors=0 worst=-/-/-/inf p50=17 refused%=6.31 cores=11.7 steal%=1 rate=1800749
```

## 0.3.0, alternately with 0aabf4a

Each cell has the runs in order. No run had a violation. Steal time was at most 1%, and 4% in the runs of d733b20e.

| Commit | Figure | 0aabf4a | Commit's runs |
|---|---|---|---|
| d733b20e | `weak-source`: response | 65, 63.5, 57.3 | 58.1, 32.8, 74.8 |
| d733b20e | `choke-saturated`: response | 154, 96.8, 59.1 | 39.7, 43.8, 123 |
| d733b20e | `slow-catch-up`: response | 20, 30.7, 27.9 | 33.5, 20.7, 23.3 |
| 1ab13440 | `weak-source`: response | 46.8, 62.7, 51.5 | 52.2, 72.7, 76.8 |
| 1ab13440 | `weak-source`: worst of `hot` | 95.2, 48.6, 49.4 | 56.1, 99.3, 77.3 |
| 1ab13440 | `weak-source`: worst of `colocated` | 52.5, 59.9, 56.1 | 59.1, 81.9, 79.9 |
| 1ab13440 | `weak-source-saturated`: response | 67.6, 66, 93.2 | 87, 37.6, 48.6 |
| 1ab13440 | `weak-source-saturated`: worst of `colocated` | 75.8, 79.9, 91.1 | 86, 78.8, 65 |
| 1ab13440 | `choke:no-standby`: response | 118, 26.5, 56.6 | 47.6, 23, 126 |
| 1ab13440 | `venue-local`: response | 16.5, 12.5, 16.6 | 21, 14.1, 30.2 |
| 1ab13440 | `venue-local`: worst | 18.2, 13, 19.3 | 16.6, 13.5, 33.5 |
| 1ab13440 | `venue-local`: moves | 40, 74, 19 | 2, 7, 8 |
| 27e646e5 | `slice`: worst | 10.7, 14.3, 9.02, 20.1, 15.8 | 23.9, 28.5, 55.6, 10.6, 15.6 |
| 27e646e5 | `slice`: cutover | 7.39, 7.84, 8.03, 7.17, 10.6 | 8, 8.7, 6.82, 7.62, 6.97 |
| 27e646e5 | `slice`: p50 | 2.3, 2.13, 2.21, 1.91, 2 | 2.59, 2.17, 2.14, 1.88, 2.06 |
| 27e646e5 | `slice`: cores | 14.7, 14.4, 14.6, 14.2, 14.1 | 15, 14.6, 14.7, 14.3, 14.5 |
| 27e646e5 | `slice`: duration | 178, 191, 195, 180, 200 | 173, 178, 174, 188, 183 |
| 27e646e5 | `slice`: pause | 0.712, 0.578, 0.798, 0.463, 0.522 | 0.428, 0.836, 0.232, 0.24, 1.69 |
| 27e646e5 | `choke`: response | 11.5, 22, 25, 9.09, 13.4 | 32.6, 19.3, 22.9, 28.8, 20.2 |
| 27e646e5 | `choke`: worst | 55.6, 39.9, 22.7, 81.4, 11.4 | 25.3, 22.8, 25.3, 19.5, 14.1 |

## a7149f51 against d5ccac89

The two commits alternated on one EPYC machine. The first `zone-loss` run of a7149f51 was ended by the comparison's time limit, and has no result.

| Measure | a7149f51 | d5ccac89 |
|---|---|---|
| `slice`: steal, % | 15, 7, 0 | 1, 4, 0 |
| `slice`: worst | 586, 25.1, 12.5 | 19.6, 30.7, 16.2 |
| `slice`: cutover | 20.4, 25.7, 10.7 | 7.68, 9.28, 7.04 |
| `slice`: p50 | 4.51, 3.95, 2.21 | 2.38, 2.51, 2.4 |
| `slice`: cores | 13.7, 13.1, 14.6 | 12.8, 12.9, 12.8 |
| `zone-loss`: recovery after the kill | 467, 403 | 422, 428, 494 |
| `zone-loss`: recovery after the pause | 635, 565 | 301, 274, 287 |
| `zone-loss`: later seconds | 197, 78.8 | 142, 146, 79.9 |

Without steal time, the newer commit saves 1.8 cores and has no better worst window. On an idle Xeon machine, its three `slice` runs had worst windows of 50.4, 5.05 and 14.3,
at 5%, 0% and 1% of steal time. Single runs there gave `long-tail` a worst window of 10.3, a p50 of 1.15 and 2 moves on 10.2 cores, `capacity` a rate of 2.6M/s, and `choke` a
response of 13.2 and a worst window of 39.2, with 0.15% refused.

## Figures published before 0.4.0

### The main job

`slice` has 6,000 connections and 320,000 commands/s at its peak, 200,000/s of them on a pair with 2.1M resting orders. The policy moves that pair to its standby,
and an operator then moves it by snapshot. Each cell has the median and the worst of three runs of commit `d5ccac89`. Steal time was 4% and 5% in the worst runs.

| Measure | Floor | AMD EPYC | Intel Xeon | Result |
|---|---|---|---|---|
| Worst window | 8 | 20, 31 | 14, 50 | **Missed** |
| Cutover p99 | 7 | 7.7, 9.3 | 6.4, 9.1 | Met only on Xeon |
| Settled p50 | 1.7 | 2.4, 2.5 | 0.9, 1.6 | Met only on Xeon |
| Cores of all nodes | 10 | 12.8, 12.9 | 10.2, 10.3 | **Missed** |
| Refused | 0 | 0, 0 | 0, 0 | Floor met |
| Migration by snapshot | 250 | 190, 211 | 169, 171 | Floor met |
| Snapshot pause | 1 | 0.37, 0.53 | 0.33, 0.33 | Floor met |

The gateways use about half of the CPU time, and the partitions over a quarter.

### Targets

Each run alternated with one of version 0.2.0, whose median has its own column. `choke` ran five times, on commit `27e646e5`.
The others ran three times: `choke-saturated` and `slow-catch-up` on `d733b20e`, and the rest on `1ab13440`.
Migration figures are those of each run's slowest migration.

| Measure | Floor | Goal | Median | Worst | 0.2.0 | Result |
|---|---|---|---|---|---|---|
| `venue-local`: worst window | 25 | | 17 | 34 | 18 | Floor met |
| `venue-local`: first response at a cutover, p99 | 50 | 25 | 21 | 30 | 17 | Goal met |
| `choke`: cutover p99, and that of the first response | 50 | 15 | 23 | 33 | 13 | Floor met |
| `choke`: worst window | 50 | 15 | 23 | 25 | 40 | Floor met |
| `choke`: refused | 0 | 0 | 0 | 0 | 0 | Goal met |
| `choke` without standbys: first response at a cutover, p99 | 50 | | 48 | 126 | 57 | Marginal |
| `choke-saturated`: first response at a cutover, p99 | 100 | 25 | 44 | 123 | 97 | Floor met |
| `slow-catch-up`: first response at a cutover, p99 | 50 | 25 | 23 | 34 | 28 | Goal met |
| `weak-source`: first response at a cutover, p99 | 50 | 25 | 73 | 77 | 52 | **Missed** |
| `weak-source`: worst window of `colocated` | 100 | 30 | 80 | 82 | 56 | Floor met |
| `weak-source`: worst window of `hot` | 500 | 30 | 77 | 99 | 49 | Floor met |
| `weak-source-saturated`: first response at a cutover, p99 | 50 | 25 | 49 | 87 | 68 | Marginal |
| `weak-source-saturated`: worst window of `colocated` | 100 | 30 | 79 | 86 | 80 | Floor met |

- The ranges of the two versions overlap in each latency figure, so these runs do not establish a difference.
- Every cutover figure above 50 breaks promise 4, and is a [known issue](../docs/known-issues.md). In three runs of `54e11280`, `choke` also had one of 51.
- Two single runs of `choke` on this version refused 0.15% and 1.9% of the commands, with worst windows of 39 and 311. The floor allows no refusal.
- `venue-local` has 60,000 connections. A run makes 2 to 8 migrations, where the surge needs one.

### 4,000 pairs

`long-tail` spreads the load of `slice` over 4,000 pairs. Each ran three times on commit `64804e77`, and the table has the median and the worst run.
Steal time was 6% in the worst run of `long-tail`, and under 1% in the others.

| Scenario | Moves | Refused | Settled p50 | Worst window | Cores of all nodes |
|---|---|---|---|---|---|
| `long-tail` | 2, 2 | 0, 0 | 2.8, 5.9 | 23, 35 | 14.9, 15.2 |
| `slice` | 2, 2 | 0, 0 | 2.2, 2.3 | 21, 22 | 14.8, 14.8 |

With its nodes and generator on 12 cores of a machine that had other work, `long-tail` made 2 moves and left no command unresolved in each of three runs.
The floors are 20 and 0. It refused up to 0.2% of the commands.

### A lost zone and a starved source

These are the median and the worst of three runs, in ms. All **miss** their floors, except the recovery after the pause and the worst window of `weak-source`.

| Scenario | Measure | Result | Floor |
|---|---|---|---|
| `zone-loss`, on `d5ccac89` with up to 3% steal time | Recovery after the kill | 428, 494 | 250 |
| | Recovery after the pause | 287, 301 | 500 |
| | Worst second from 2 s after a fault | 142, 146 | 50 |
| `weak-source`, on `5542f249` with 3 to 16% steal time | Response at a cutover or takeover | 54, 60 | 50 |
| | Worst window | 47, 52 | 50 |
| | Response without standbys, one run | 299 | 50 |

### Gateways and logins

| Measure | Floor | Runs | Result |
|---|---|---|---|
| `slice:16-cores`: worst window | 25 | 23, 45, 177 | **Missed** |
| One of two gateways is killed at the peak of `slice`, with small books: recovery | 200 | 328, 352, 332 | **Missed** |
| `many-sessions`: seconds for the start with 10,000 pairs and for 200,000 logins | 60 | 36, 42 | Floor met |

The first two rows are of commit `7c915316`. The last is of `452597b5` and `29ebdfab`, on a 32-core Xeon machine with other load.

### Funds and auctions

Each scenario ran three times on commit `62627397`. `slice-funds` alternated with `slice`, at 0 to 19% of steal time. `uncross` ran on a machine that had other work.

| Measure | Floor | Median | Worst | Result |
|---|---|---|---|---|
| `uncross`: the uncross of 2M orders | 3,000 | 1,381 | 1,525 | Floor met |
| `uncross`: until a subscriber has its last fill | | 3,465 | 4,222 | |
| `uncross`: worst window of the other pairs | 50 | 39 | 76 | Floor met |
| `slice-funds`: worst window, against 16 and 44 for `slice` | 1.25× | 59 | 138 | **Missed** |

In each run of `slice-funds`, the worst window is the second in which four auctions start; see the [known issues](../docs/known-issues.md). In the run without steal time, the worst of its other
seconds was 12.6, against 7.8 for `slice`.

### Measured on 0.2.0 only

Five runs each: `slow-owner` of commit `4cdd4e00`, and the others of `dd7f6a94`.

| Measure | Floor | Goal | Median | Worst | Result |
|---|---|---|---|---|---|
| `slow-owner`: worst window, with nothing refused | 500 | 100 | 87 | 121 | Goal met |
| `fill-or-kill-burst`: worst window | 20 | 10 | 5.4 | 6.1 | Goal met |
| `mass-cancel`: worst window, with nothing refused | 50 | 10 | 15 | 32 | Floor met |

- In one run of `crash` on `9a3e27bb`, the longest recovery was 1,393, against a floor of 1,500 and a goal of 500.

See also [matcher performance](../docs/matcher-performance.md), and the [venue on separate machines](../docs/deployment.md#measurements), which
misses its floors.

### Provisional figures

A floor is defined on 5 runs. These are single runs of commits between `cd5a91c` and `c3372b8d`, mostly of shortened scenarios, with up
to 28% of steal time.

| Measure | Floor | Goal | Value | Result |
|---|---|---|---|---|
| `growing-book` without standbys: start of the surge to the migration | 1,000 | 250 | 178 | Goal met |
| `growing-book` without standbys: worst window | 8 | 5 | 56 | **Missed** |
| `staggered-surges`, `correlated`: migrations reversed within 5 s | 0 | 0 | 0 | Goal met |
| `memory-limit`: worst window of `colocated` and `other` | 50 | 10 | 6.0 | Goal met |
| `slice-tls`: worst window | 15 | 8 | 60 | **Missed** |
| `peer-latency`: p99 when spinning, beside Aeron's 4.0 | 4.0 | 2.0 | 2.6 | Floor met |
| `failover`: recovery, owner killed | 120 | 50 | 60 | Floor met |
| `failover`: recovery, owner paused | 250 | 100 | 55 | Goal met |
| `failover`: recovery, journal replica killed | 20 | 10 | 11 | Floor met |

On `8d37aaa`, in one run each, one gateway held 300,000 commands/s over WebSocket, and 60,000/s over FIX, where no higher step was tried.


## 0.4.0, alternately with 0.3.0

One EPYC machine ran 981e19fe and 8bcbdee1 in turn; 0.3.0 ran only `slice`. Later product changes of 0.4.0 concern only the catalog's import. The names are shortened from those of `tools/run_scenarios.py`.

`slice`'s worst window has a median of 7.9 against 10.2, and the ranges overlap, so these runs establish no gain. Its p50 is higher than that of 0.3.0 in each round, by 0.08 to 0.62 ms, and it
uses 0.6 to 1.6 cores less. The load generator of 0.4.0 has [three compiler threads](gateway-failover.md), which shortens its own recovery from a killed gateway by about 25 ms.

```text
# 0.3.0, round 1: the virtual CPUs waited 13.06 s for the host
slice err=0 worst=9.41/10.2/9.54/9.09 p50=2.45 ref=0 cores=14.8 steal%=1 mv=2/0 cut=8.64 resp=8.64 dur=174 pause=1.01
# 8bcbdee1, round 1: the virtual CPUs waited 95.11 s for the host
slice err=0 worst=33.5/17.2/34.8/16.5 p50=3.07 ref=0 to=0 cores=14.2 steal%=0 cut=12 resp=12 mv=2/0 dur=257 pause=1.57
slice-funds-continuous err=0 worst=59.9/51.2/53.2/58.1 p50=2.75 ref=0 to=0 cores=13.5 steal%=0 cut=7.23 resp=7.23 mv=2/0 dur=205 pause=2
long-tail err=0 worst=26.4/23.7/27/29.7 p50=4.7 ref=0 to=0 cores=15.3 steal%=1 cut=17.8 resp=17.8 mv=2/0 dur=246 pause=0.514
choke err=0 worst=158/31.4/75.3/33 p50=8.26 ref=0.96 to=0 cores=15 steal%=1 cut=21 resp=21 mv=1/0 dur=12.1 pause=0
weak-source err=0 worst=14.8/28.4/25.7/21.5 p50=2.14 ref=0 to=10 recovery=24 max=40.2 after_fault=5.38 cores=9.54 steal%=0 cut=37.9 resp=37.9 rate=257637
zone-loss err=0 worst=258/229/233/225 p50=5.02 ref=0.165 to=48 recovery=324/241 max=324/241 after_fault=44.3/44.3 cores=16.5 steal%=0 cut=17.4 resp=17.4 mv=4/0 dur=193 pause=0
failover err=0 worst=195/160/190/160 p50=3.82 ref=0.0763 to=2 recovery=50/37/14/222 max=58.9/51.7/25.7/222 after_fault=14.5/7.81/15.6/13.6 cores=14.8 steal%=2 cut=15.8 resp=15.8 mv=4/0 dur=228 pause=3.27
growing-book err=0 worst=65.3/61.7/64.5/63.2 p50=2.78 ref=0 to=0 cores=14.6 steal%=0 cut=14.8 resp=14.8 mv=2/0 dur=333 pause=1.08
wide-makers err=0 worst=14.8/14.7/15/11.1 p50=3.31 ref=0 to=0 cores=13.3 steal%=0 cut=9.09 resp=9.09 mv=2/0 dur=178 pause=0.797
# 0.3.0, round 2: the virtual CPUs waited 0.71 s for the host
slice err=0 worst=39.7/36.4/38.7/37.1 p50=2.14 ref=0 cores=14.4 steal%=0 mv=2/0 cut=20.4 resp=20.4 dur=208 pause=0.472
# 8bcbdee1, round 2: the virtual CPUs waited 14.42 s for the host
slice err=0 worst=7.52/7.36/7.52/7.93 p50=2.46 ref=0 to=0 cores=13 steal%=0 cut=8.7 resp=8.7 mv=2/0 dur=223 pause=0.464
slice-funds-continuous err=0 worst=7.2/7.65/7.84/8.1 p50=2.4 ref=0 to=0 cores=13 steal%=0 cut=6.33 resp=6.33 mv=2/0 dur=207 pause=0.509
long-tail err=0 worst=16.6/19.7/17.5/18.8 p50=2.85 ref=0 to=0 cores=13.7 steal%=0 cut=9.73 resp=9.73 mv=2/0 dur=187 pause=0.588
choke err=0 worst=27.9/14.3/25.6/10.2 p50=4.93 ref=0 to=0 cores=15 steal%=0 cut=34.8 resp=34.8 mv=1/0 dur=21.3 pause=0
weak-source err=0 worst=6.72/20.4/18/14.7 p50=2.17 ref=0 to=10 recovery=23 max=28.7 after_fault=7.58 cores=9.51 steal%=0 cut=26 resp=26 rate=257295
zone-loss err=0 worst=206/179/204/180 p50=3.9 ref=0.134 to=48 recovery=264/219 max=264/219 after_fault=37.1/49.7 cores=16.4 steal%=0 cut=18.4 resp=18.4 mv=4/0 dur=139 pause=0
failover err=0 worst=161/133/164/131 p50=2.64 ref=0.0698 to=2 recovery=48/37/12/187 max=66.6/43.8/17.7/187 after_fault=11.1/8.96/8.26/10.9 cores=13.4 steal%=0 cut=9.98 resp=9.98 mv=4/0 dur=193 pause=4.86
growing-book err=0 worst=9.34/11.4/16.1/11.8 p50=2.37 ref=0 to=0 cores=13.7 steal%=0 cut=7.97 resp=7.97 mv=2/0 dur=226 pause=0.674
wide-makers err=0 worst=21.5/21.5/21.6/14.3 p50=3.04 ref=0 to=0 cores=13.4 steal%=0 cut=15.9 resp=15.9 mv=2/0 dur=182 pause=0.388
# 0.3.0, round 3: the virtual CPUs waited 1.06 s for the host
slice err=0 worst=7.58/8.89/8.19/9.15 p50=2.14 ref=0 cores=14.4 steal%=0 mv=2/0 cut=6.11 resp=6.11 dur=185 pause=0.406
# 8bcbdee1, round 3: the virtual CPUs waited 28.11 s for the host
slice err=0 worst=6.91/6.66/7.29/7.23 p50=2.22 ref=0 to=0 cores=12.8 steal%=0 cut=7.68 resp=7.68 mv=2/0 dur=174 pause=0.665
slice-funds-continuous err=0 worst=5.7/6.11/6.11/6.46 p50=2.17 ref=0 to=0 cores=12.6 steal%=0 cut=9.6 resp=9.6 mv=2/0 dur=191 pause=1.09
long-tail err=0 worst=10.6/10.9/10.3/8.38 p50=3.15 ref=0 to=0 cores=13.7 steal%=0 cut=11.6 resp=11.6 mv=2/0 dur=179 pause=1.2
choke err=0 worst=16.9/10.8/16.6/9.09 p50=4.77 ref=0 to=0 cores=14.7 steal%=0 cut=17.4 resp=17.4 mv=1/0 dur=9.65 pause=0
weak-source err=0 worst=27/38.4/37.9/33.3 p50=2.08 ref=0 to=10 recovery=31 max=46.6 after_fault=6.37 cores=9.17 steal%=0 cut=45.6 resp=45.6 rate=256896
zone-loss err=0 worst=243/168/239/169 p50=4.09 ref=0.148 to=48 recovery=279/208 max=279/208 after_fault=29.7/42.2 cores=16.5 steal%=0 cut=12.3 resp=12.3 mv=3/0 dur=162 pause=0
failover err=0 worst=201/155/200/152 p50=2.91 ref=0.0693 to=2 recovery=42/43/10/225 max=52.5/57.3/15.4/225 after_fault=19.1/9.47/10.2/14.5 cores=14.6 steal%=0 cut=12.8 resp=12.8 mv=4/0 dur=222 pause=2.57
growing-book err=0 worst=13.3/12.5/13.1/13.1 p50=3.28 ref=0 to=0 cores=14.5 steal%=2 cut=16.4 resp=16.4 mv=2/0 dur=272 pause=1.15
wide-makers err=0 worst=15/15.5/15.1/11.5 p50=3.9 ref=0 to=0 cores=13.8 steal%=0 cut=12.7 resp=12.7 mv=2/0 dur=203 pause=0.734
```

The sink's catch-up on d010a617, three times each at a load average of about 55: `slice` gave 211,425, 171,039 and 169,380 outcomes/s, and `taker-surge` 8,184, 9,455 and 10,681 trades/s.

Single runs of 552cd97b on the Xeon machine, the first of them beside a test cluster, had no violation or unresolved command. `websocket-capacity` had a worst window of 696 at 16% of steal time,
and `fix-capacity` one of 183 at none; both ramp to find a limit, and I did not record their steps. `capacity` held only 1.0M/s at 11% of steal time, and refused 19% of all commands.

## Before 0.5.0, alternately with 0.4.0

Each pair of rows is of three alternating runs on one otherwise idle 32-core AMD EPYC machine, with `tools/run_scenarios.py`. No run had a violation. Times are in ms.

| Scenario | Build | Response at the slowest cutover | Settled p50 | Refused, % | Steal time, % |
|---|---|---|---|---|---|
| `choke` | 212989dc | 40.2, 14.6, 30.6 | 7.55, 5.09, 6.27 | 0, 0, 0.145 | 4, 0, 4 |
| | d3b2b90f | 63.2, 23.9, 14.9 | 12.2, 6.33, 5.73 | 0.304, 0, 0 | 14, 0, 0 |
| `weak-source` | 212989dc | 63.7, 27.1, 66 | 2.21, 1.74, 1.79 | 0, 0, 0.004 | 2, 0, 9 |
| | d3b2b90f | 143, 47.1, 41.7 | 11.1, 2.45, 6.75 | 0.176, 0, 0 | 28, 0, 8 |
| `weak-source` without standbys | 212989dc | 232, 96.8, 140 | 2.7, 1.89, 1.92 | 4.27, 2.33, 4.17 | 3, 0, 0 |
| | cf1cb808 | 166, 179, 94.7 | 2.4, 2.35, 2.53 | 2.7, 2.31, 0.216 | 0, 0, 0 |
| `slice` | 212989dc | 8.03, 6.08, 5.25 | 3.17, 2.3, 2.16 | 0, 0, 0 | 2, 0, 0 |
| | cf1cb808 | 6.78, 8.1, 22.1 | 2.72, 3.06, 3.12 | 0, 0, 0 | 0, 0, 0 |

With standbys, both builds missed 50 ms only in runs with steal time. Without standbys, every run missed it, so the [earlier replay](bugs/takeover-fences-before-replay.md) shows no gain in the response.
In the runs without steal time, the newer builds' p50 is 0.4 to 1.2 ms higher. The cause of that cost is not known.

## 0.5.0, alternately with 0.4.0

One otherwise idle 32-core AMD EPYC virtual machine with OpenJDK 17.0.15 ran 212989dc (0.4.0) and ae0f26ba (0.5.0 shortly before its release; later fixes are not measured) in turn, three times each:

```sh
tools/run_scenarios.py slice choke weak-source --runs 1
```

No run was discarded or repeated, and none had a violation or an unresolved command. Times are in ms.

```text
# 212989dc, round 1: the virtual CPUs waited 180.41 s for the host
slice errors=0 worst=28.5/28.2/28.4/27.9 p50=4.86 refused%=0 takeovers=0 cores=13.4 steal%=6 cutover=21.1 response=21.1 moves/reversed=2/0 delay=277 duration=224 pause=1.99
choke errors=0 worst=30.7/26.4/28.4/22.5 p50=12.1 refused%=0 takeovers=0 cores=13.7 steal%=9 cutover=43 response=43 moves/reversed=1/0 delay=95.3 duration=8.66 pause=0
weak-source errors=0 worst=24.8/35.6/35.6/27.4 p50=2.24 refused%=0 takeovers=10 recovery=30 max_latency=51.5 after_fault=7.46 cores=9.99 steal%=1 cutover=46.8 response=46.8 rate=257322
# ae0f26ba, round 1: the virtual CPUs waited 9.78 s for the host
slice errors=0 worst=14.2/8.89/12.5/8.77 p50=3.54 refused%=0 takeovers=0 cores=13.9 steal%=1 cutover=9.86 response=9.86 moves/reversed=2/0 delay=248 duration=204 pause=2.12
choke errors=0 worst=22/49.2/22.7/15.6 p50=5.6 refused%=0 takeovers=0 cores=14.8 steal%=0 cutover=29.8 response=29.8 moves/reversed=1/0 delay=79 duration=12.6 pause=0
weak-source errors=0 worst=14.7/25.5/23/17.8 p50=2.53 refused%=0 takeovers=10 recovery=23 max_latency=37.1 after_fault=12.1 cores=9.42 steal%=0 cutover=33.5 response=33.5 rate=257632
# 212989dc, round 2: the virtual CPUs waited 19.07 s for the host
slice errors=0 worst=9.54/12.3/11.2/12.2 p50=2.64 refused%=0 takeovers=0 cores=13.2 steal%=1 cutover=9.66 response=9.66 moves/reversed=2/0 delay=269 duration=201 pause=1.05
choke errors=0 worst=21.8/17.4/21.5/14.8 p50=5.98 refused%=0 takeovers=0 cores=14.8 steal%=1 cutover=29.6 response=29.6 moves/reversed=1/0 delay=92.6 duration=14.3 pause=0
weak-source errors=0 worst=18.7/28.7/28.3/21.5 p50=2.14 refused%=0 takeovers=10 recovery=25 max_latency=42 after_fault=12.7 cores=9.56 steal%=0 cutover=40.7 response=40.7 rate=257700
# ae0f26ba, round 2: the virtual CPUs waited 120.06 s for the host
slice errors=0 worst=34.6/26/31.7/27.6 p50=5.54 refused%=0 takeovers=0 cores=13.1 steal%=5 cutover=12.5 response=12.5 moves/reversed=2/0 delay=253 duration=198 pause=0.936
choke errors=0 worst=38.7/18.3/34.3/18.6 p50=8.96 refused%=0.0125 takeovers=0 cores=14.3 steal%=3 cutover=47.4 response=47.1 moves/reversed=1/0 delay=95.3 duration=25.1 pause=0
weak-source errors=0 worst=15.3/24.8/22.5/19.1 p50=3.76 refused%=0 takeovers=10 recovery=23 max_latency=40.2 after_fault=15.4 cores=10.1 steal%=6 cutover=36.1 response=36.1 rate=257571
# 212989dc, round 3: the virtual CPUs waited 37.67 s for the host
slice errors=0 worst=9.15/7.39/8.64/7.52 p50=2.7 refused%=0 takeovers=0 cores=13.4 steal%=1 cutover=13.5 response=13.5 moves/reversed=2/0 delay=222 duration=210 pause=0.474
choke errors=0 worst=16.9/14.8/16.5/12.6 p50=7.2 refused%=0 takeovers=0 cores=14.2 steal%=2 cutover=22.1 response=22.1 moves/reversed=1/0 delay=89.7 duration=11.7 pause=0
weak-source errors=0 worst=28.2/43.5/37.4/37.9 p50=2.25 refused%=0 takeovers=10 recovery=30 max_latency=57.9 after_fault=8.38 cores=9.73 steal%=1 cutover=54.3 response=54.3 rate=257158
# ae0f26ba, round 3: the virtual CPUs waited 10.87 s for the host
slice errors=0 worst=8.7/11.5/8.89/9.6 p50=3.13 refused%=0 takeovers=0 cores=13.5 steal%=0 cutover=9.79 response=9.79 moves/reversed=2/0 delay=267 duration=183 pause=1.08
choke errors=0 worst=21/20/19.7/13.6 p50=6.53 refused%=0 takeovers=0 cores=14.8 steal%=0 cutover=23.8 response=23.8 moves/reversed=1/0 delay=90 duration=23.5 pause=0
weak-source errors=0 worst=13.6/31.1/26/23.3 p50=2.46 refused%=0 takeovers=10 recovery=28 max_latency=42.8 after_fault=8.06 cores=9.6 steal%=0 cutover=39.9 response=39.9 rate=257285
```

The table has every measure whose median in 0.5.0 lies outside the range of 0.4.0's runs. A difference counts only if the medians are further apart than that range is wide.

| Scenario | Measure | 0.4.0: median (range) | 0.5.0: median (range) | Difference |
|---|---|---|---|---|
| `slice` | Cores | 13.4 (13.2 to 13.4) | 13.5 (13.1 to 13.9) | Not established |
| | Migration by snapshot | 210 (201 to 224) | 198 (183 to 204) | Not established |
| `choke` | Worst window | 21.8 (16.9 to 30.7) | 38.7 (21 to 49.2) | Higher |
| | Duration of the migration | 11.7 (8.66 to 14.3) | 23.5 (12.6 to 25.1) | Higher |
| `weak-source` | Settled p50 | 2.24 (2.14 to 2.25) | 2.53 (2.46 to 3.76) | Higher |
| | Recovery | 30 (25 to 30) | 23 (23 to 28) | Lower |
| | Response | 46.8 (40.7 to 54.3) | 36.1 (33.5 to 39.9) | Not established, although every run was lower |
| | Worst window | 35.6 (28.7 to 43.5) | 25.5 (24.8 to 31.1) | Not established |
| | Longest latency | 51.5 (42 to 57.9) | 40.2 (37.1 to 42.8) | Not established |

- No run of 0.5.0 missed the 50 ms bound. The closest were in `choke`: a cutover p99 of 47.4, and a worst window of 49.2. That scenario refused 0.0125% in one run; 0.4.0 refused nothing.
- 0.4.0 missed the bound once, in `weak-source` of round 3, with 54.3 at 1% of steal time.
- In the runs with at most 1% of steal time, the p50 of `slice` was 3.13 and 3.54, against 2.64 and 2.7. That agrees with the previous section, so a cost is likely, although the run of 0.4.0 with 6% of steal time widens its range beyond it.
- The causes of the differences are not known. Three runs are few, and the steal time differed between the builds.
