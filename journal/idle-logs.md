# Idle journal logs

## Problem

Each reader asked all three replicas for its log's end every 50 ms: 120 messages per second, or 480,000 for 4,000 standbys (computed). A replica
scanned all waiting reads in each round, ended each after 1 s, and failed every read once 4,096 waited. Each writer was visited every
25 ms, kept a 34 KiB chunk, and probed a learner at every visit.

## Options

The polls also prove a reader's freshness, so they could not just stop. Only the last option was built.

| Option | Result |
|---|---|
| Poll an idle log less often | Still a cost per log, and market data's staleness bound would grow. |
| The replica pushes each change | Three wake-ups of every reader per commit, and silence would prove nothing. |
| **One poll per replica, answered with the watched logs that changed** | Chosen. A log that is not listed is confirmed at the poll's time. |

Readers and writers now request a timer tick only while they have work. Probes that no commit waits for go through one queue per replica, 128 per
tick. A stalled writer probes only a replica that has acknowledged everything, so an overload no longer adds three probes per log and tick.

## Result

In `IdleLogTest`, 5,000 idle logs with a writer and a reader each send under 1.1 times the bytes of one. An idle cluster of 14 processes, which
also had the other roles' changes, sent 326 KB/s with 40 pairs and 334 with 4,000, on 0.89 and 0.92 cores (one run of 10 s each, on a contended machine).

## Not built: a batched third replica

The three replicas' event loops use 1.4 of the 14.4 cores of `slice`, and 1.6 in `long-tail`. Serving one of them every 2 ms could save at most about 0.7 cores with the
partitions' share (estimated). A commit would then wait for the slower of two syncs instead of the second of three, while the median
already misses its target. The gateways' 6.9 cores are where 10 cores would have to come from.
