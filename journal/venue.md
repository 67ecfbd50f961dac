# The whole venue

## Problem

`slice` is one machine with two gateways. The venue has 80 gateway shards and 40 partitions, so a link carries under 400
commands/s and nothing batches by itself. The test network carries about 115 MiB/s and 30,000 small round trips/s per
machine. Unbatched, a gateway would exchange 70,000 packets/s each way with the partitions, and the hot pair's owner
would send 120 MB/s: 3 x 68 bytes to the journal, 2 x 116 to the feeds and 116 to a gateway, per command.

All figures are from 98 AMD EPYC virtual machines on shared hosts (8 cores for gateways and the verifier, 4 or 2 for the
rest), with a tunnelled network. Every completed run passed verification with no unresolved command. Latencies are in ms.

## Load from several processes

A generator process follows its own copy of the scenario, and a barrier connection tells it only the phase. A common
start time alone was rejected: login and preload take from 3 to 80 s, and the drain needs the sums of all processes.
Records move over the same connection: 5.2 GB of history in 29 s, verified on 8 cores in 20 s.

Two mistakes. One preload window for the whole run left each of 60 threads 68 orders per round trip: 78 s, against 11 s
with a window per process. And `index % processCount` gave one local process all round-robin sessions of the hot pair.

## Write pacing

Links between machines carry blocks with a timestamp and its echo, so each event loop knows its round trip, and allows K
writes per round trip. One run at 1.2M/s changed K every 5 s; the figures are the range of the seconds' p50 and p99.

| K | 4 shards per gateway | 2 shards (another run) |
|---|---|---|
| 8 | | 28-30, 60-73 |
| 16 | | 27-29, 61-73 |
| 32 (chosen) | 31, 58-61 | 26-28, 57-67 |
| 64 | 31-32, 60-62 | 26-27, 66-73 |
| 128 | 33-36, 68-96 | |
| 256 | 34-35, 66-167 | |
| 128, without LZ4 | 33-34, 82-205 | |
| No pacing | 34-38, 144-729 | |

A larger K was expected to remove the pacing delay. It does not: what the pacer does not hold, the tunnel queues, and
the tail grows. Below 32 the delay limit of 10 ms decides. Two shards lower the p50 by 3 ms and raised the p99, so the
default stays 4. Each setting had only 5 s, and a slot's backlog reaches into the next.

LZ4 by itself lowered an ordinary partition's output from 23 to 14 MB/s and a feed's input from 30 to 15 MB/s. The hot
owner sends 45 MB/s, for 14% of its thread; socket writes take another 14%, of 64% in all. Compressing an append once for
the three replicas would save about 3% and was not built. Feeds in a chain would save a fifth of the owner's bytes and add
a failure mode; not built.

## The hot pair

| Run | Change before it | Cutover p99, automatic and requested | Hot: worst second, settled p99 | Hot refused | Other: settled p99 |
|---|---|---|---|---|---|
| 1 (16 s) | Pacing and LZ4 | 91, 121 | 383, 76 | 0.45% | 63 |
| 2 (24 s) | Routes and resends bypass pacing; normal credits follow the commit latency | 83, 91 | 897, 338 | 1.7% | 74 |
| 3 | Source killed after the seal | 117, 97 | 4,850, 3,424 | 4.6% | 79 |
| 4 | Saturated credits follow it too. Void: starting a profiler stalled the owner | 70, 243 | 6,685, 4,817 | 6.3% | |
| 5 (28 s) | Slow checkpoints; no LZ4 for snapshots | 136, 165 | 330, 217 | 0.06% | 179 |
| 6 | Two gateway and three journal machines with much steal time exchanged | 69, 105 | 193, 138 | 0 | 85 |
| 7 | None | 170, 73 | 1,384, 134 | 0.98% | 226 |
| 8 | None; source killed after the seal | 90, 132 | 477, 350 | 1.2% | 137 |

Runs 2 and 3 degraded when the new owner stored its first checkpoint: its output rose from 45 to 78 MB/s, the pair
counted as saturated, and an equal share of the credits among 80 shards starves the session that sends a third of the
commands. The hosts' noise is larger than most of these changes (see the last column), so their separate gains are not
established. The hot pair remains the weak point: its worst second in run 7 was during the snapshot at 200,000/s, when
the owner sends about 80 MB/s, and in run 8 it had seconds with a p99 of 400 to 470 well after the cutover, whose cause
was not isolated.

Two reduced runs (`--scale 0.25`, 350,000/s; the second on a later commit) had a cutover p99 of 65, 60, 61 and 48, and a
baseline p99 of 39 to 64. No rate was found at which the full shape always cuts over within 50 ms on these machines.

## Which limit prevents 50 ms

A UDP echo from a separate process, 30 times a second, during the 40-partition run. Median machine, p50 and p99:

| Path | After the load | 400,000/s | 1.2M/s | 2.4M/s |
|---|---|---|---|---|
| Gateway to partition | 3.1, 16 | 5.7, 15 | 6.8, 20 | 6.9, 18 |
| Journal to partition | 2.7, 6.5 | 3.8, 9.5 | 3.7, 11 | 3.9, 10 |

A command needs both in sequence, and a cutover adds a third. The hosts also withheld 0.2 to 1.1 cores of many machines,
and 3.1 of one gateway in run 5, whose echo then took 33 and 137 ms. That machine had 5% of the sessions, so it alone set
the p99. Load threads that were 60 to 80% busy created commands 9 to 24 ms late at the p99, which counts as latency. The
median of 30 ms at 1.2M/s is thus about 11 of network, up to 10 of pacing that the packet limit forces, and the rest
rounds and syncs. Bandwidth and Beacon's CPU are not the limit: the same machines accept 2.4M/s. The claim that dedicated
machines would meet 50 ms is untested. The scaling table is in [deployment](../docs/deployment.md#measurements).

## Power loss

The hot pair's first journal replica lost power 1 s into the requested migration, and a gateway 1 s later, around its
cutover. Both restarted after about 6 s. The migration completed in 2.4 s. The gateway's sessions resumed on 19 others;
the longest latency in that second was 1.2 s, and 0.27 s in the next.

That gateway had no generator of its own, because its records would have been lost. Its 3,000 remote connections at
70,000 commands/s exceeded the machine's packet rate before the fault (latencies up to 10 s, and 1,200 sessions left it
early), so the run's percentiles are void. On this network, clients must be local or batch.

## One machine

`venue-local`, with a load average of 80 from other work: 73 nodes ready in 16 s, 60,000 logins in 9 s, no connection
lost, latency void. At 20,000/s the partitions used 5.2 cores and the gateways 3.7; at 220,000/s, 6.4 and 5.4. Outside the
heaps a partition had 180 MiB and 28 threads, and a gateway 95 MiB and 28. On a less busy host the baseline p99 was 16,
the settled p99 71, and both migrations were throttled, with a cutover p99 of 194 and 504. [Scheduling](scheduling.md)
has the work that later brought it to the floors.

- Shards and heap now follow the cores per gateway: 20 shards and 9 GiB instead of 80 and 20 GiB.
- Idle cursors advance every 100 ms instead of 25. With 80 shards that is 320,000 messages/s instead of 1.3M.
- With 42 JVMs starting together, a spare's warm-up completed 3 to 5 migrations, against 54 to 169 on its own machine. A
  spare now repeats it. This came after the runs above, and its effect on the cutover is not measured.
- A failed gateway's sessions all chose the same next gateway in the load generator. They now spread over the others.
- 3,000 simultaneous logins without state, each fencing 400 pairs, took 1.4 and 1.5 s with no reconnect. The reconnects
  seen earlier did not recur once a listener accepted more than one connection per round.

## Endurance

Reduced: 25 minutes at `--scale 0.3` on one 8-core machine, 18.1M commands, 24 of 24 migrations completed, cutover p99
from 2 to 30. Memory outside the heaps was flat for the data nodes; ZooKeeper grew from 284 to 299 MiB and the
coordinators from 403 to 438, the latter almost all in the first 5 minutes. The p99 of the median second was 3.5, 4.3,
4.2, 4.2 and 5.3 in successive 5 minutes. The archive had 511 MiB per replica, 30 bytes per command. The 60-minute run at
full scale has not been made.
