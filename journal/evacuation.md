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

## Why real detection was later

A log of real processes had the verdict 59 ms after the fault. The benchmark pauses its source for 8 of every 10 ms, and the simulation for 14 of 17. The probe's
tick of 8 ms ran just after each pause, was due again near the end of the next one, and so was never 5 ms late.

| Change | Result | Adopted |
|---|---|---|
| A tick of 4 ms | Reports these pauses, but doubles an idle partition's wake-ups | no |
| Ticks of 2 ms for 8 ms after a late one | Reports the first or second pause | yes |
| Two pauses suffice | 4 of 4 seeds with random pauses of all partitions had a needless takeover | no |
| Two pauses suffice unless another partition has paused in the last 3 s | None had one | yes |

The two adopted changes were timed only together. The host of these runs was contended.

| `weak-source` | Before, one run | After, three runs |
|---|---|---|
| Response, ms | 77 | 52.5, 59.9, 54.0 |
| Worst window, ms | 68 | 41, 52, 47 |
| Steal time, % | 4 | 16, 15, 3 |

The verdict now comes after 28 ms, the order 4 ms later, and the last pair trades 15 to 24 ms after that. The response still misses 50 ms. Two pauses are known
after about 16 ms, so the verdict waits for the gateways' `LATE`, which needs 20 ms and a tick. The next section lowers it.

## Where the response's time goes

These are traces of single runs of a shortened `weak-source` on a 32-core Xeon machine, in ms. The first two had other work beside them.

| Step | b374f177 | b374f177, contended | Takeovers in the warm-up |
|---|---|---|---|
| From the first pause to the leader's verdict | not traced | 31 | 46 |
| To the orders | 2 to 3 | 4 to 5 | 2 to 3 |
| To the new owners' routes | 7 to 13 | 14 to 26 | 3 to 6 |
| To the first ack | not traced | 4 to 8 | 1 to 2 |
| Response | 38 | 74 | 32 |

A partition's warm-up had migrations only, so its first real takeover ran in the interpreter. Every fourth move of the warm-up is now a takeover. That gain is not established by itself:
on the idle machine, b374f177 had a response of 33 too. The earlier 52 to 60 were measured with 3 to 16% of steal time.

The last trace also showed a defect. The results took 13 to 21 ms in turn, so each gateway reported `LATE` for only 4 ms of each pause. The verdict lasted 2 ms, and the leader missed the first one.
Two pauses had been known 26 ms before it acted. The threshold is now 12 ms. These are the medians and maxima of `EvacuationTest`'s workload with 12 seeds:

| Threshold | Paused for 8 of 10 ms | For 14 of 17 | For 20 of 25 |
|---|---|---|---|
| 20 ms | 27, 33 | 31, 43 | 36, 45 |
| 12 ms | 17, 27 | 23, 31 | 28, 46 |

`OwnershipStabilityTest` has no further takeover with it. A partition whose results stay under 12 ms despite such pauses keeps its pairs.

Three runs of the shortened scenario on 4c9d8a32, on the idle Xeon machine, had responses of 21, 23 and 33 ms. Their first takeover was ordered 57, 74 and 41 ms after the fault, against 58 in the last trace.
Real processes therefore show no earlier verdict. I suspect that the other condition of `LATE`, four times the other partitions' delay, now decides.

## Without a standby

The takeover now replaces a migration that is still sending its snapshot, and its successor loads a checkpoint. A first version chose a shared partition, from which
the pair migrated again, so a large pair now prefers a spare. Each row is one run.

| Source of the book | The pair has left after | Response, ms | Worst window of `colocated`, ms | Refused | Steal time |
|---|---|---|---|---|---|
| Snapshot | 1.6 s | 586 | 520 | 5.9% | 5% |
| Checkpoint | 1.1 s | 299 | 163 | 3.8% | 0% |

The floor of 50 ms is out of this design's reach. In a profile on a busy machine, the starved event loop used all of its time and served at most half of the
demand. About half of the commands cannot be refused, so they queue until the pair has left, and a transfer of this book takes 250 ms even between idle nodes.

A later trace, on an idle machine, had a response of 194 ms and corrects part of that. The source served about 220,000 commands/s, which is the demand.

- **The successor found no checkpoint,** and replayed 2.3M entries for 0.95 s. A checkpoint is due after twice as many entries as the book has orders, which a book that only grew never reaches.
- **The 194 ms were a collapse of the credits.** The first saturation began with a pause, so it measured half of the real drain rate. Each shard then had 46 to 154 credits for cancels during 70 ms, with
  a round trip of two pauses. The results of the nine small pairs waited behind those cancels. Around the hot pair's own takeover, the response was 67.

Neither was changed then; the first [was later](bugs/growing-book-gets-no-checkpoint.md). Earlier checkpoints would cost a pair without a standby its capacity. Cancel credits for three windows might bring the 194 near the 67, but would also lengthen the queue of every order
behind them. Even 67 misses the floor: a cancel waits up to 40 ms for an earlier order of its session to expire, and then for two pauses.
