# Partitions and gateways visit only active pairs

## Problem

With 4,000 pairs and no traffic, the partitions used 1.5 cores. Each round visited every hosted pair four times, and each tick and page allocation
several times more. A gateway shard scanned all channels five times in 100 ms. Every pair sent its feed two empty frames per second, and every
outcome of a slow pair caused an empty frame to every other shard.

## Changes

`idle_cost.py` with 4,000 pairs, one run each on a busy 32-core machine. The figures are the cores of the changed role.

| Change | Commit | Before | After |
|---|---|---|---|
| An event schedules its pair (`ActivePairs`), sizes are kept by role (`PairSizes`), one heartbeat per feed | 35c89dc6 | 1.48 | 0.50 |
| A gateway keeps sets of the channels with work (`ChannelSet`) | 7f459c0a | 0.18 | 0.11 |

With the other roles' changes, 4,000 idle pairs cost 1.1 times the CPU of 40 and the same loopback traffic.

Active sets were not enough for latency. In `long-tail` about 500 copies per partition are active, and the tick, the division of memory credits and the
admission period each visited all of them in one round. Commit c738d8d9 spreads those visits over rounds. On an idle machine, the p99 of a partition's
round fell from 4.2 ms (one second of one run) to 1.3 ms (the median second of one run). `slice` has 0.6 to 0.9.

| Idle 32-core machine, c738d8d9, one run each, no steal time | Baseline p50, ms | Worst window, ms | Cores |
|---|---|---|---|
| `slice` | 1.94 | 18.3 | 14.7 |
| `long-tail` | 2.72 | 26.8 | 15.6 |

## Cursors of idle subscribers

A gateway's cursor must be retained by the pair's next owner, or its commands wait for a read from a feed.

| Option | Result |
|---|---|
| One frame per connection that lists the changed cursors | Not built. It still has a row for every shard and outcome of a slow pair. |
| Each copy remembers every gateway's last discarded outcome, and no cursors are sent | Not built. The next owner would verify every old cursor's entry in the journal, during the failover. |
| **A cursor once in 64 outcomes and after a checkpoint; copies retain 64 more** | Chosen. It costs about 9 KiB per copy that has had that many outcomes. |

## Subscriptions on demand

An open channel has no periodic work, so at first every shard subscribed to every pair. After a pause, a gateway with 4,000 pairs then subscribed again on each
shard, and started 1,564 gap recoveries for pairs without a session.

| Option | Result |
|---|---|
| No shard subscribes to an unused pair | Not built. A gateway's readiness, and its response to a gateway that may be cut off, must show that an owner serves the pair. A route does not. |
| A channel discards its cursor with its last session | Built first. `LostEntriesTest` failed: a gateway's cursor can be the only evidence that a restored journal has lost entries. |
| **The first shard subscribes to every pair, and the others at the first use. A cursor is kept, but the gap of an unused pair is skipped** | Chosen |

A channel that has forwarded a cancel-on-disconnect entry always recovers its gap. An owner takes a subscription without a cursor for that of a restarted shard, and would end its logins.

A shard's first command on a pair waits for one more round trip. The wait does not count as an overload. Routes still go to every shard, and each still has a channel object for every pair.
The change was not timed by itself; `SubscriptionDemandTest` counts the subscriptions.

## What remains

- In `long-tail`, the matching stage's p99 is 3.9 ms against 1.3 in `slice`. The cause is not known.
- A load report encodes every changed row in one round, which was 8% of a partition's samples.
- While outcome memory is over half used, an audit visits every copy five times per second.
- A shard that may be in a minority checks every channel in each tick.
- Starting a flight recording under load was followed by stalls of a second, so it cannot share a run with latency measurements.
