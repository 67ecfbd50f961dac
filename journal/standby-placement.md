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
