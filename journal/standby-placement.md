# Recovery after an owner is killed: standbys and takeover targets

## Problem

The goal is 250 ms. In `crash`, the median was 149 ms and the worst 851 ms. The runs below use 58 s of `crash`: a source
kill, a coordinator kill and a target pause in each phase, and then a kill of both source and target.

## Where the time goes

| Stage | ms |
|---|---|
| From the kill until the coordinator sees the connection close | 135 to 180 |
| Takeover by a standby | 10 to 25 |
| Takeover of small pairs from checkpoints: the first, and the last of 12 on one partition | 106, 300 |
| Takeover of the hot pair by a standby that was still loading | about 1,400 |

Linux frees a killed process's memory before it closes the sockets. An idle JVM with a touched heap of 256 MiB took 83 ms
with the serial collector and 118 ms with ZGC, which maps the heap three times. A further 800 MiB of direct memory added
40 to 70 ms with huge pages, and 180 ms without. The first guess, that this stage also explained the recoveries of 300 to
470 ms, was wrong: those were the small pairs of a shared partition.

A shorter heartbeat timeout would cover that stage, but cannot tell it from a pause. A smaller heap would shorten it, but
the warm-up already fills 89% of the heap. Neither was tried.

## Changes

| Change | Before | After |
|---|---|---|
| A migration's source stays as the standby of a pair that has none | Source and target killed: 1,542 ms (seed 566931366) | 146 ms (seed 238323314) |
| Takeovers are spread by their count, and only then by rate | A shared partition killed: 314, 430, 332 and 452 ms (seed 238323314) | 278, 231, 304 and 340 ms (seed 24999214) |

Each figure is from one run, on a contended host. In `failover` (seed 663160788), where the killed owner has only the hot
pair, recovery took 128 ms. A shared partition still misses the goal: freeing its memory and loading the small pairs take
about half of the time each. More frequent checkpoints would shorten the second half, and were not tried.

## A standby for every pair

The short timeout of failure-detection.md needs a current copy. With one for every pair, a killed shared partition recovers in
41 ms (one run). In `steady` on 8 cores, the partitions used 1.21 and 1.23 cores with standbys, and 1.08 and 1.07 without; the
journal used 0.9 either way.

| Decision | Reason |
|---|---|
| A small pair's standby is on a shared partition | On a spare, its takeover would occupy the spare |
| It reads every 50 ms, and polls only while a read is outstanding | Following each commit would cost a packet per commit and pair. Not measured by itself. |
| A standby on a spare reads continuously | A step surge would leave it up to 50 ms behind |
| An overloaded or draining source keeps a large pair until another standby has loaded | Without a copy, a target's failure after the cutover took 3.7 to 5.4 s |
| A source reads the journal to its end before it takes a pair back | After a pause, it had fenced a working target |
| Checkpoints and the recovery estimate count work units | 45 s of expensive commands had needed 41 s of replay |

A copy knows only the work that it has applied itself. After a migration by snapshot, the earlier entries since the checkpoint
count as one unit each.
