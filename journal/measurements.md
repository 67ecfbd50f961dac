# Measurement log

The runs behind [the performance page](../docs/performance.md). None had a violation or an unresolved command. Times are
in ms. Wait is the total time in seconds that the vCPUs waited for the host; above 60 a run is disturbed. Worst is the
worst-window p99. The scenarios ran on several commits, and most were not repeated on the last one.

The next section has the current runs; the ones after it are earlier.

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
