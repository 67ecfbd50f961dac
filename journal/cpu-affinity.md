# Pinning busy threads to cores

## Problem

In `slice`, Linux queued a waking event loop behind another busy one about 130 times a second for over 1 ms, while 13 cores were
idle. A script that gave each event loop a core, and confined all other threads to the rest, lowered the hot pair's p50 from
1.74 to 1.33 ms and its p99 from 9.6 to 4.1 ms, in three periods of one run.

## Design

Commit 058a5955 has the product version, in `server/node`'s package `affinity`. Four times a second, each process pins its threads
that are over 20% busy, while the shared cores stay less busy than that thread or under 50%. Processes reserve cores with file
locks, and keep their other threads off every reserved core. A fifth of the cores stay shared.

## Figures

On 32-core VMs; `slice` was shortened and ran without sleeps between rounds. Times are in ms.

| Switched every 4 s within one `slice` | Pinned | Not pinned |
|---|---|---|
| The hot pair's p50, four periods | 1.8, 1.5, 1.5, 2.8 | 1.9, 1.8, 1.8, 1.7 |
| Its p99 in the period's median second | 8.1, 3.4, 4.4, 7.7 | 5.9, 6.3, 7.9, 6.4 |

| Whole runs, alternating | Pinned | Not pinned |
|---|---|---|
| `slice`: settled p50 | 2.4, 2.0, 3.7 | 2.2, 2.2, 2.3 |
| Worst window | 12, 40, 17 | 17, 8.7, 19 |
| Steal time, % | 2.0, 2.3, 4.3 | 0.2, 0.6, 0.2 |
| `capacity`: mean goodput of the last 4 s | 2.5M, 1.9M, 0.8M | 2.4M, 1.8M, 2.2M |

## Choice

Not adopted. Pinning often wins for a few seconds, and then loses more. The likely cause is that a pinned thread cannot leave a
virtual CPU whose host core another tenant uses; steal time was higher in every pinned run of `slice`. It may pay on dedicated
cores, which were not available. Not tried: unpinning a thread when its CPU shows steal time.
