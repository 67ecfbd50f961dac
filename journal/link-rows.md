# One frame per shard and round

## Problem

In 0.5.0 the unit of the protocol between gateways and partitions was the (pair, shard). Nearly every command was its own `CommandBatch`, and
nearly every result its own `OutcomeBatch` with an 82-byte header. A partition needed 3.3 µs per command with 30 links, 4 shards and 20 pairs,
against 1.4 with one pair and shard.

The event loop of 0.5.0 in `many-shards` at 150,000 commands/s, sampled with async-profiler at a load average of 34 on 32 cores:

| Share of the loop, in % | 20 pairs (0.88 cores) | One pair (0.58 cores) |
|---|---|---|
| Reading commands | 17 | 12 |
| Publishing to gateways, without the feed | 12 | 9 |
| Matching, with its results | 23 | 19 |
| `send` | 15 | 24 |
| Appends | 6 | 3 |
| Encoding for the feed, and its flush | 2.6 | |

## Invariants

1. A row names a subscription. The owner accepts a subscription only for its own epoch and ends it with that epoch, so epochs alone still decide a stale route.
2. A subscription's first answer is an `OutcomeBatch`, which names the partition and the epoch of all its rows. `SafetyMonitor` rejects a row without one.
3. Rows and other messages of a connection arrive in the order of the calls, because any other message closes the open frame (`RowConnection`).
4. Each row says where its subscription's previous row ended. A gap ends the subscription, and the shard resends or subscribes again from its cursor.
5. A command row is never split, and is queued or dropped as a whole. Continuation records therefore stay with their command.
6. A pair's changed state precedes its next outcomes. A login that those complete compares its cursors with `firstAmbiguousSequence`.
7. A command's timestamp is taken after its arrival and before its append, so no deadline starts early.

## Options

| Option | Result |
|---|---|
| **One frame for each shard and round, with a row for each pair** (chosen) | The relay still forwards without decoding, and a shard's direct connection uses the same frames. A row has 13 bytes toward the partition and 14 back. |
| The relay merges its shards' frames into one for each write | Not built. The stream layer was about 3% of the loop afterwards, at 2 to 3 rows per frame. The write budget decides the time of a write below the relay, so a merge there would have to hold frames. It may pay on separate machines, where a frame has about one row. |
| One subscription for each gateway | Not built. Cursors, resends and the detection of a lost gateway are all per shard, and a short ack needs the shard's copy of the command. Routes and commit status requests therefore still go to each shard. |
| An index that a message binds to (pair, epoch) | Not built. `Subscribe` already is that binding. An index would save 6 bytes per row, and add state that both ends and the simulator must keep equal. |
| Rows for feeds | Not built. A feed gets each pair's outcomes once in 2 ms, which cost 2.6% of the loop. Rows in each round would give it more and shorter runs. |
| Rows for the journal | Not built. Appends were 5% and acknowledgements 2% of the loop afterwards, of which the headers are a part. |
| A translator from rows to old result frames | Unnecessary. Feeds, reads and first answers need `OutcomeBatch` anyway, so an owner below level 4 simply sends no row. Only `LegacyCommandBatches` and `Feature.LINK_ROWS` exist for the upgrade. |

Both ends read both forms at every level, and a row continues the numbering of a batch. The finalization therefore switches between two frames,
without a new subscription (`LinkRowsTest`).

## Each change

| Change | Evidence |
|---|---|
| Rows | 8.8 to 8.5 µs in the lockstep harness, while the credits still changed in every period |
| No copy of a pair's cancel-on-disconnect gateways in each matcher turn, and no search of its subscriptions for each of them in each tick | 8.5 to 7.9 µs in that harness. The two were 4.5% and 2% of its profile. |
| One timestamp for a pair's commands of a round | Reading the clocks for a timestamp fell from 4% of the profile to 0.6%. Not timed alone. |
| One arrival time and one scheduling for a pair's rows of a round | Removes 4% of the profile. Not timed alone. |
| Status rows for changed credits and idle cursors | Not timed alone. Before them, and with the previous admission controller, over half of the results still left in batches. |

The harness ran one real partition with 4 links, 16 shards each and 20 pairs, at 25,000 commands/s. The machine's load average was over 100, so
every round started with cold caches. Its figures are the means of two runs, and compare only with each other. At an open-loop 130,000 commands/s,
the first three changes together took 2.5 and 2.9 µs, against 3.1 and 3.3 for 0.5.0 in the same seconds.

On an idle machine, with one run each:

| | 0.5.0 | With the new pacing of rounds | Plus the first three changes and the admission window |
|---|---|---|---|
| `many-shards`, the partition's cores: 20 pairs at 60,000/s | 0.74 | 0.735 | 0.615 |
| 20 pairs at 150,000/s | 0.93 | 0.86 | 0.746 |
| One pair at 150,000/s | 0.535 | 0.51 | 0.472 |
| `slice`: settled p50 in ms | 3.17 | 1.9 to 2.08 | 1.85 |

That is 0.80 times the old cost where the floor is 0.7, and 1.58 times that of one pair where the floor is 1.15.

## Wrong guesses

- **That credits rarely change.** The first version sent an `OutcomeBatch` for each change. The previous controller changed them in every period, so
  the first measurement showed almost no gain. A restricted pair still does that, which is why the status row exists.
- **That the status could follow the outcomes.** That would save a row, but breaks invariant 6.
- **That frames were most of the difference between 20 pairs and one.** See below.

## What stands in the way

Rounds are about 400 µs apart, so a pair has about 3 commands in each. The harness's profile with all changes is flat, on a busy machine:

| Share of the loop, in % | |
|---|---|
| Matching | 28, of which 9 prefetch and 4 wait for memory |
| Publishing | 12 |
| Reading commands | 13 |
| `send` | 12 |
| Appends and acknowledgements | 9 |

Most of it is cache misses on each pair's and each subscription's objects. Three commands are too few for `EntryPrefetcher` to overlap them. The remaining
levers are prefetching across the pairs of a round, arrays in place of the `Subscription` and `ShardDemand` objects, and fewer rounds, which cost latency.
