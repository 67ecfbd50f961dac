# Evacuating a starved partition

## Problem

In `weak-source` the hot pair's partition runs for about 3 ms of every 17. A log of one run showed the fault at 0 ms, the migration's order at 50 ms, the verdict
`SLOW` at 79 ms and the migration's end at 111 ms. Each of the migration's three steps waited for a pause of the source. The verdict ordered nothing while a pair
was migrating, and the other nine pairs left only at 177 ms.

## Changes

`EvacuationTest` has the p99 of the commands in the first 300 ms, in simulated milliseconds. These are the medians and maxima of 12 seeds; each row includes those above it.

| Change | Paused for 14 of 17 ms | For 20 of 25 ms |
|---|---|---|
| None | 68, 69 | 88, 100 |
| A takeover replaces a migration whose target has the book, and the third pause counts while it lasts | 58, 64 | 75, 89 |
| The probe thread reports its own pause, so the probes start before the gateways notice | 31, 41 | 48, 62 |

The evidence is still three pauses in a row, each longer than the run before it. The probe thread now wakes 125 times a second. Probing every busy partition
all the time would detect no earlier, and would cost 500 round trips a second for each partition and coordinator.

The move budget allows about ten such takeovers, and the partition's other pairs then stayed starved. One token for a whole evacuation was rejected, because one
false verdict would move a thousand pairs. Instead the budget ends after twelve pauses in a row, provided that no other partition is slow.

## On real processes

Three alternating runs of `weak-source` before and after both changes, on an otherwise idle machine whose host withheld up to 10% of its CPU time:

| | Before | After |
|---|---|---|
| Worst window, ms | 98, 139, 70 | 83, 65, 41 |
| Refused commands, % | 0.03, 0.22, 0.05 | 0, 0, 0 |
| Steal time, % | 6, 5, 1 | 10, 1, 0 |

`choke` had no takeover in either version. Its worst windows were infinite (23% steal), 44 and 44 ms before, and 168, 141 and 38 after, which remains unexplained.

Three later runs on 64804e77 had worst windows of 54, 44 and 95 ms, and responses of 64, 50 and 102 ms. The simulator's gain therefore does not bring real
processes under the bound.

## What is left

Commands wait through the three pauses. Without a standby, a large pair's snapshot still comes from the starved source.
