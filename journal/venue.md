# The whole venue

## Problem

`slice` is one machine with two gateways. The venue has 80 gateway shards and 40 partitions, so a link carries under 400
commands/s and nothing batches by itself. The test network carries about 115 MiB/s and 30,000 small round trips/s per
machine. Unbatched, a gateway would exchange 70,000 packets/s each way with the partitions, and the hot pair's owner
would send 120 MB/s: 3 x 68 bytes to the journal, 2 x 116 to the feeds and 116 to a gateway, per command.

Unless stated, figures are from about 98 AMD EPYC virtual machines on shared hosts (8 cores for gateways and the verifier,
4 or 2 for the rest), with a tunnelled network. The small cluster has 4 gateways, 6 partitions and 60 pairs, with the
whole surge: 380,000/s. Every completed run passed verification with no unresolved command. Latencies are in ms.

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

### Second round

Settings changed every 3 s within one run. Each cell is the median second's p50 and p99.

| Small cluster, seed 563430551, about 10 s each | `hot` | `other` | TCP segments/s sent by a partition, a journal |
|---|---|---|---|
| Before | 18.4, 49 | 18.3, 48 | 42,000, 32,000 |
| The accepting end answers each block at once | 18.7, 52 | 18.0, 49 | 44,000, 33,000 |
| A batch costs 16 more writes, so at most 2 per round trip | 19.1, 46 | 18.4, 51 | 29,000, 16,000 |
| Both (chosen) | 16.9, 48 | 16.3, 48 | 30,000, 18,000 |
| Both, with a cost of 32 | 17.8, 46 | 17.0, 47 | 24,000, 13,000 |

The segments include the tunnel's own. The gain is 2 ms of the median and a third of the packets; the p99 does not move.

| Full size, seed 737989242, 4 s each | `other` | Gateway's UDP echo, p50 |
|---|---|---|
| Before | 32, 66 | 7.1 |
| Answers at once, fewer journal writes | 30, 82 | 7.4 |
| The same, with pinned threads (as in the following rows) | 29, 75 | 8.2 |
| Delay limit 5 ms | 33, 76 | 15.7 |
| Delay limit 15 ms, K = 8 (`hot` p50 rises from 34 to 41) | 28, 59 | 5.4 |
| Rounds at least 1 ms apart, and half as many journal writes again | 30, 66 | 7.9 |
| All shards of a gateway write at the same instant, every 7 ms | 30, 73 | 11.2 |

I expected immediate answers to save 5 ms here, the mean wait for the partition's pacer. They saved 1 to 2. The p99 varies
more between seconds than between rows.

Also tried, and not kept:

- **Pinning** each event loop and load thread to a core. The load threads' lateness is partly the guest's scheduler: they
  waited 1.4 s for a core per 3.3 s of running, on a machine that was 35% idle. Pinning lowered the send lag's p99 from
  6.8 to 4.6 and the p99 from 35 to 30 on the small cluster, and gained nothing at the full size.
- **Polling at idle priority** on every core, to avoid waking halted vCPUs. The median rose from 13 to 26, and steal time
  tripled on the gateways.
- **A shorter cutover.** From the code, it already adds only one round trip: the route to the gateways, and their
  subscription with the resent commands to the target. In most runs its p99 is near that of the seconds around it.
- **A slower snapshot.** At 200,000/s it raised the hot pair's p50 from 24 to 33 on the small cluster and left the p99 about
  the same. It ends before the cutover.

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
was not isolated then.

Two reduced runs (`--scale 0.25`, 350,000/s) then had a cutover p99 of 65, 60, 61 and 48.

### The slow seconds after a cutover

I suspected checkpoints, standby snapshots and credits. A run with 2 shards per gateway (seed 855440462) had such seconds
throughout, up to 1,090, with almost no refusal, so the commands were not waiting for credits. The maximum equalled the
p99, which points to one connection. A gateway read 32 KiB per client and round, about 500 commands. The most active
session sends 60,000/s, so it falls behind once other sessions, or steal time, stretch a shard's rounds beyond 8 ms.

One 8-core machine reproduces it, with one overloaded shard, that session, and 3,000 others at 47,500/s. With a rising
load, the socket's receive queue reached 2.7 MB. Three alternating runs each:

| Settled p99 | That session | The others |
|---|---|---|
| One read per round | 4,260, 4,620, 4,178; 5 to 8% refused | 457, 465, 414 |
| The connections share one more read every 2 ms, and save up to 16 (chosen) | 578, 614, 268; none refused | 602, 655, 299 |

A limit per connection that grows with the round was rejected without a run: with several flooding clients, longer rounds
would allow more reads, which lengthen the rounds. The shared reads had a weaker form of that feedback, and are
[now earned by short reads](overload.md#the-storm-after-the-cutover) instead of time.

The hot pair's stream was also recorded on the machine of its most active session, which received 38 MB/s against 12 for
the others. The last generator now records it.

## Final runs

Every run of the last series, in order. Each has both migrations' figures. The commits are `b1b5bab` (runs 1 to 9),
`1d1640f` (10 to 15) and `2ffa5c0`. Roles were reassigned between most runs by recent steal time, and three gateway machines
were replaced. Steal is the mean, in cores, of the worst gateway and the worst partition.

| Run | Commands/s | Seed | Cutover p99 | Duration, s | `hot`: settled p50, p99, worst second | `hot` refused | `other`: the same | Steal |
|---|---|---|---|---|---|---|---|---|
| 1 | 1.4M | 757105510 | 73, 61 | 0.7, 2.6 | 34, 79, 113 | 0 | 30, 90, 147 | 0.6, 1.1 |
| 2 | 1.4M, 2 shards | 369402709 | 75, 86 | 0.9, 1.6 | 27, 66, 84 | 0 | 26, 71, 84 | 1.1, 0.7 |
| 3 | 350,000 | 868346411 | 31, 36 | 0.2, 0.5 | 17, 40, 47 | 0 | 15, 39, 45 | 1.1, 0.7 |
| 4 | 1.4M | 62225825 | 291, 97 | 1.1, 7.2 | 42, 1819, infinite | 2.68% | 27, 76, 123 | 0.9, 0.8 |
| 5 | 700,000 | 682495942 | 227, none | 2.8, 16.0 | 150, 1868, infinite | 8.30% | 20, 54, 82 | 1.4, 1.8 |
| 6 | 1.4M, 2 shards | 25680856 | 86, 72 | 1.2, 1.9 | 24, 61, 119 | 0 | 24, 64, 107 | 1.0, 0.5 |
| 7 | 350,000 | 9613381 | 25, 61 | 0.2, 0.3 | 14, 35, 97 | 0 | 14, 56, 156 | 2.3, 0.6 |
| 8 | 1.4M | 838589086 | 55, 46 | 1.0, 1.2 | 27, 56, 68 | 0 | 26, 57, 81 | 0.4, 0.7 |
| 9 | 700,000 | 594155861 | 45, 38 | 0.4, 0.8 | 20, 46, 51 | 0 | 20, 52, 57 | 1.2, 0.7 |
| 10 | 1.4M, source killed | 306453229 | 86, 142 | 2.6, 2.4 | 32, 72, 135 | 0.02% | 25, 119, 198 | 0.5, 1.9 |
| 11 | 1.4M, 21 gateways | 598929162 | 101, 83 | 1.5, 2.7 | 29, 81, 124 | 0 | 25, 88, 135 | 2.0, 0.9 |
| 12 | 700,000 | 238856168 | 52, 32 | 0.4, 0.5 | 19, 43, 67 | 0 | 18, 46, 75 | 1.1, 0.6 |
| 13 | 1.4M | 723155456 | 64, 60 | 1.1, 1.6 | 28, 58, 72 | 0 | 25, 58, 70 | 0.9, 0.5 |
| 14 | 700,000 | 542383500 | 90, 109 | 0.6, 0.9 | 19, 76, 127 | 0 | 19, 65, 99 | 1.7, 1.2 |
| 15 | 1.4M, power loss | 852961975 | 101, 105 | 1.3, 6.1 | 38, 78, 301 | 0.12% | 26, 68, 239 | 1.3, 0.8 |
| 16 | 350,000 | 19086978 | 43, 36 | 0.6, 0.3 | 12, 32, 69 | 0 | 14, 42, 114 | 2.2, 0.8 |
| 17 | 350,000 | 780090323 | 33, 38 | 0.4, 0.7 | 16, 35, 51 | 0 | 14, 35, 41 | 1.0, 0.7 |
| 18 | 350,000 | 472675800 | 32, 30 | 0.4, 0.2 | 14, 30, 36 | 0 | 15, 36, 40 | 1.3, 0.7 |
| 19 | 525,000 | 888939412 | 35, 37 | 0.5, 0.4 | 21, 46, 54 | 0 | 18, 42, 52 | 0.7, 0.6 |
| 20 | 525,000 | 998242758 | 48, 47 | 0.6, 0.4 | 21, 47, 57 | 0 | 18, 67, 110 | 1.0, 1.6 |
| 21 | 525,000 | 948120777 | 49, 104 | 0.5, 0.5 | 23, 97, 354 | 0 | 18, 134, 387 | 2.1, 0.6 |
| 22 | 1.4M | 778087384 | 87, 66 | 1.8, 1.1 | 28, 65, 80 | 0 | 26, 67, 115 | 0.9, 0.4 |

In runs 4 and 5 the hot pair's new owner had 0.7 and 1.8 cores of steal time. In run 5 its UDP echo took up to 54 ms in a
second's median, and the second cutover came after the load had ended. The policy left the pair there. Steal time moves
between machines within a minute or two, so choosing machines by the previous run helps only against the persistent cases.
At 350,000/s the machines usually have the reserve to absorb it; run 7 is the exception.

Run 11 was meant to have the power loss, which came too late. Runs 11 and 15 have a 21st gateway without a generator,
because a generator's records would be lost with it. An earlier attempt gave that gateway 3,000 remote connections at
70,000 commands/s, which exceeded its packet rate before the fault (latencies up to 10 s), so it now has 300. In run 15 the
journal replica and the gateway lost power within the snapshot's first second, and were restarted about 1.5 s later.

At the full rate, the preload and warm-up have 0.5M to 0.8M refusals, which the report does not measure. The cause was not
examined; the load starts there at once, on gateways whose code is not yet compiled.

## Which limit prevents 50 ms

`tools/network_floor.c` has the same links and syncs and nothing else, so it separates the machines from Beacon. It ran
on 20 gateways, 40 partitions and 15 journals at 1.4M/s, in steps of 4 or 5 s, on two sets of machines. A separate process
measured a UDP echo from each gateway to a partition.

| Links per gateway | Write interval | Writes/s per gateway | Tunnel's cores | Echo p50 | p50 | p99 of each step |
|---|---|---|---|---|---|---|
| 160 | 20 | 8,000 | 0.37 | 3.0 | 31 | 88 |
| 160 | 14 | 11,400 | 0.46 | 3.0-3.3 | 23-26 | 86, 83, 40 |
| 160 | 10 | 16,000 | 0.58 | 3.8-4.4 | 20-22 | 126, 44, 41 |
| 160 | 7 | 23,000 | 0.67 | 6.5-7.4 | 20-22 | 46, 83, 47 |
| 160 | 5 | 32,000 | 0.77 | 12-13 | 23-25 | 73, 110 |
| 80 | 10 | 8,000 | 0.39 | 2.7-3.0 | 18-20 | 56, 34 |
| 40 | 5 | 8,000 | 0.39 | 2.7-3.0 | 13-15 | 51, 24 |

1. **Packet rate.** Above about 16,000 writes/s, a gateway machine's tunnel adds as much delay as the shorter interval
   saves. No interval gives 160 links a median under 20 or a p99 under 40. Beacon's median is 25 to 30, with a client, a
   load generator on the same cores, and results in submission order.
2. **Steal time.** In the two later steps at 10 ms, gateways with at most 0.2 cores of it had a p99 of 28 to 34, and the one
   with 1.5 cores had 67 and 56. On the first set, one gateway with 2.8 cores had 303, and with two partitions at 1.5 cores
   every other gateway was above 50. A gateway is 5% of the commands and a partition 2.5%, so the worst of 60 machines
   sets the p99. Beacon shows the same, by gateway, in runs 8, 11 and 13:

| Gateway's steal time, in cores | Gateways | Median p50 | Median p99 (range) |
|---|---|---|---|
| Under 0.05 | 12 | 21 | 47 (36-67) |
| To 0.25 | 31 | 25 | 55 (41-84) |
| To 0.65 | 11 | 29 | 58 (50-72) |
| More | 3 | 33 | 77 (68-201) |

Bandwidth and Beacon's CPU are not the limit: the same kind of machines accept 2.4M/s
([scaling](../docs/deployment.md#measurements)).

This proves the limit for Beacon's layout of links, not for every design. With one link per gateway and partition the
program's median is 7 lower, and its p99 was 24 on the quieter machines. Shards that share links are therefore the next
thing to build; they need a multiplexing thread in the gateway, and a hop between threads in each direction. Two shards
per gateway (runs 2 and 6) halved the send lag's p99 to 6 and lowered the median by about 2, but not the tail: a shard
then has no reserve against steal time. Dedicated machines are untested.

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

All on one 8-core machine, and reduced. The first run, 25 minutes at `--scale 0.3`, had a median second's p99 of 3.5, 4.3,
4.2, 4.2 and 5.3 in successive 5 minutes, which looked like drift. It did not record steal time.

The second (`de35f11`, seed 759843998) ran the full 60 minutes at 0.7, which left 3 GB of the disk: 100.6M commands, 60 of
60 migrations completed, no takeover.

| Minute | 0 | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 |
|---|---|---|---|---|---|---|---|---|---|---|
| Median second's p99 | 13.1 | 9.5 | 9.0 | 12.7 | 9.4 | 7.7 | 7.9 | 11.4 | 8.0 | 12.5 |
| Steal time, % | 5.1 | 2.0 | 3.4 | 6.8 | 2.8 | 2.0 | 3.5 | 8.1 | 3.5 | 9.5 |

The p99 follows steal time, and at equal steal time it does not rise. Between surges, in intervals with under 1%, 1 to 5%,
5 to 10% and more, it was 7.0, 9.2, 12.6 and 21.1 in the first half hour and 5.2, 7.6, 10.0 and 13.6 in the second.

The surges' latency in that run is void: the two load threads were up to 2.2 s late in the first surges, and 0.1 to 0.3 s in
the last. Cutover p99 had a median of 13, and exceeded 50 three times (up to 66), all during such lag. The partitions' memory
went from 2,060 to 2,110 MiB, and by 3 MiB in the last 20 minutes. After a restart, `replay` reproduced all 19.9M, 18.6M and
1.4M outcomes of three pairs from the archive. The feeds had deleted most of that range, so there it compared two replays.

The third (`6e4404b`, seed 432723057) repeated it on another machine, whose host was overloaded at first and then quiet.

| Minute | 0 | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 |
|---|---|---|---|---|---|---|---|---|---|---|
| Median second's p99 | 113 | 103 | 84 | 20 | 14 | 4.2 | 3.4 | 5.1 | 5.8 | 3.9 |
| Steal time, % | 48 | 45 | 39 | 15 | 12 | 0.3 | 0.1 | 2.3 | 3.4 | 0.2 |

So the latency at the end of an hour is as low as at any time, and 2 to 3% of steal time is enough to explain the first
run's 5.3. There was no takeover even at 48%. The three journals together still gained 11 to 15 MiB over the last 48
minutes of each run; the cause was not examined. Both long runs precede the thinning of old checkpoints (`ff7352e`). With
it, a node's checkpoint files in `steady` went from 147 after 5 minutes to 222 after 30, by 21 in the second 5 minutes and 12 in the last.

`max_segment_count` in the scenario went from 16 to 4: a reduced run never wrote 2 GiB, so it showed no deletion.

## False failovers

`steady` ran twice for 30 minutes, with 73M commands each. Every pair ended in its first epoch, and no log has a takeover
after the initial placement.

| Commit, seed | Busy | Steal time: mean, worst 10 s | Longest latency | Takeovers |
|---|---|---|---|---|
| `de35f11`, 126971839 | 65%; 70% in the 20 minutes with little steal time | 11%, 43% | 528 | 0 |
| `b1b5bab`, 131327206 | 64% | 1.6%, 12% | 125 | 0 |

The first attempt did not start: that machine's ephemeral ports begin at 16,384, and an outgoing connection took a node's
port. Temporary clusters now choose ports below the machine's range.

## The target venue: questions

`venue-long-tail` has 200,000 connections and 3.9M commands/s. At 45 µs per command that is about 175 cores, so one 32-core machine
runs at most a sixth of it, and without the links between machines. These questions need separate machines.

1. Does a cluster of 4,000 pairs and about 100 machines start, log in 200,000 sessions and carry the peak without a collapse or a false verdict?
2. Which layout of 100 machines is best? In `venue-market-wide`, 20 gateway machines were saturated while 40 partitions were nearly idle.
   The first attempt has 42 gateways and 21 partitions, so that a link carries as much as before and a gateway has half as many.
3. Which stage and which resource set the worst window and the cutovers of `venue` and `venue-long-tail`, and what is the network's own p99 meanwhile?
4. What do the clients of two zones see when the third is cut off at the peak, or loses power, and when it returns?

The scripts are tried on one machine first, with a network namespace per host, and then on 4 small machines. The development
machine's kernel has no netem, so its runs have no added delay.

## The target venue: runs

All nine runs, in order; about 420 core-hours. Runs 2 to 9 had 0 violations and 0 unresolved commands. Runs 3 to 9 used the machines with the
least steal time in a 6 s probe. Latencies are in ms.

| Run | Scenario, seed | Gateways, partitions, spares | Change before it | Settled p50, p99 | Worst window | Refused |
|---|---|---|---|---|---|---|
| 1 | `venue-long-tail`, 189425726 | 42, 21, 6 | | No report, and not verified | | |
| 2 | `venue`, 464940458 | 20, 40, 3 | | 19, 126 | 688 | 0.11% |
| 3 | `venue-long-tail`, 350081624 | 30, 20, 6 | The verifier's heap; the commit clock; subscriptions on demand | 65, 379 | 1,090 | 1.7% |
| 4 | The same with a cut, 939195032 | 30, 20, 6 | Credits for 4 commit latencies; a longer least wait | 766, 22,938 | infinite | 1.8% |
| 5 | `venue`, 611724316 | 20, 40, 3 | | 36, 582 | 1,081 | 0.015% |
| 6 | `venue-long-tail` with a cut, 587405499 | 30, 20, 9 | Credits for 2 again; read shares; the policy's gain rule; a cheaper generator | 94, 26,083 | 32,375 | 3.7% |
| 7 | The same with a power loss, 615595965 | 24, 20, 9 | | 124, 3,408 | infinite | 3.3% |
| 8 | `venue-long-tail`, 909768190 | 30, 20, 9 | | 150, 1,458 | 4,686 | 2.3% |
| 9 | `venue`, 533369094 | 20, 40, 3 | | 24, 164 | 315 | 0.12% |

**Start.** In run 1, 200,000 sessions logged in within 2.6 s, and the cluster carried 3.9M commands/s.

**The verifier** then spent 5 minutes in garbage collection, and I ended it. I suspected its state per session and pair. The cause was
`-XX:-UseAdaptiveSizePolicy`, with which the old generation grows only after full collections: 105 of them against 1 in a small test program.
A bench process with remote generators no longer has the load generator's options.

**False surges.** Pairs that the preload fills slowly get a low baseline, so the ordinary load made about 20 of them hot, and they
took every spare. The policy now requires a gain. Run 8 had no move before the surge.

**Layout.** With 21 partitions and 5 journal groups, each partition writes to 15 replicas. The commit's p50 at the peak was 16, and 11 with 20
partitions and fewer gateways, on other machines. A partition's event loop uses 0.6 cores at 57,000 commands/s and 0.7 at the peak, so links
and not commands determine its cost. Gateway machines use 4 of 8 cores with 30 of them.

**A hot pair's standby fell behind.** In run 4, 1,396 pairs were taken over within about 1 s, and one after 4.2 s, with its matcher 30% busy.
Every maker trades that pair, so all were disconnected, and the rate stayed below 1M/s until the end. A followed pair had one read
outstanding, of an equal share of the memory: about 4,000 entries among 240 pairs (computed), which is 200,000/s only if a read takes under
20 ms. `ReadShares` gives up to 8 pairs with a backlog a larger share. Overlapping reads were not built, because they need the same memory.
In run 6, all takeovers lay within 0.4 s, and the two zones kept their 2.6M/s. That is one run each, with other changes in between.

**Credits.** They assume that a gateway's round trip takes 2 commit latencies; the measured ratio is 2.5 to 3.6. A pause of 4 ms counts as a
saturation, and the permitted wait then fell to 10 ms, less than one update of the credits. It is now at least half of the owner's
expected delay; no gain from that alone is established. Together with a factor of 4 in `PartitionAdmission`, refusals fell from about 70,000/s
to 10,000 to 40,000/s at the peak (runs 3 and 4), and from 0.11% to 0.015% in `venue`. The factor was not kept: it lengthens the queue on
one machine too, which `PairAdmissionTest` forbids. A measured round trip per shard should replace the assumption.

**One starved machine sets the p99.** In runs 2, 4 and 9, a partition that lost half of its cores had a commit p50 of 23, 92 and 34, against
4, 7 and 6 on the median one. It kept its pairs for 20 s or more, because it was not saturated. A drain of a partition whose commit
latency stays at several times its peers' is probably the largest remaining gain. In run 5 the starved machine was a gateway, with a UDP
round trip of 66. The probe did not prevent these, because steal time moves within minutes. My script deleted most machines' samples of
runs 6 and 8, so the cause of run 8's latency is unknown.

**The coordinator's thread** uses 0.8 cores. `PlacementInputs.computeOccupancy` had 21% of its Java samples, and
`LoadReports.computeExcessWorkCount` 14%.

## Hosts or a regression

0.3.0 once had a worst window of 83 in `venue`, and runs 2, 5 and 9 had 315 to 1,081. The stored samples of two of them show one machine
that explains each. Steal time is the mean of the run, in cores.

| Run | Slowest machine | Its steal time | Its UDP round trip, p50 and p99 | Its stage, p50 and p99 | The median machine's stage |
|---|---|---|---|---|---|
| 5 | A gateway with 8 cores | 4.9 | 68, 229 | Link round trip 151, 302 | 25, 76 |
| 9 | A partition with 4 cores | 2.6 | 25, 114 | Commit 34, 97 | 6, 14 |

A gateway has 5% of the commands and a partition 2.5%, so either sets the p99. The medians were 19 to 24 outside run 5, against 22 for 0.3.0.
This does not exclude a regression of the tail, because the run of 0.3.0 was on other machines.

## Credits on a slow network

A partition that pauses for a few milliseconds counts as saturated, and then grants its throughput times a window. The window was 12 ms plus two
commit latencies: about 32 at the peak of `venue-long-tail`, where a credit was in use for 27 at the median and 73 at the 99th percentile. That left no
reserve for dividing the credits among 120 shards by demands that are a round trip old. A retry waits for its session's earlier results again, so
the 2% of refusals also set the p99.

Each shard now times its `CommitStatusRequest`, which it already sent every 200 ms, and reports the median over the partitions in the next one. The
window adds k times that. The median excludes one slow partition's queue, and an overloaded partition ignores the samples. The time to a command's result
was rejected as the measure: it includes the queue that the credits allow, so the window would grow with itself.

Simulated for 1 s with 24 gateways, a round trip of about 12 ms to them, and a partition that serves 100,000/s. One seed; each cell has the refused
share and the p99 of the busiest session.

| k | 28,000/s, paused for 20 of 100 ms | 80,000/s, paused for 10 | 80,000/s, paused for 20 | 200,000/s |
|---|---|---|---|---|
| 0 (before) | 2.4%, 49 | 3.6%, 46 | 11%, 56 | 49%, 49 |
| 2 | 0, 50 | 0, 40 | 0.7%, 66 | 49%, 70 |
| 3 | 0, 50 | 0, 42 | 0.3%, 66 | 48%, 88 |
| 1, and a saturation needs a queue for one more round trip | 0, 50 | 0, 41 | 2.9%, 57 | 49%, 49 |
| 2, and the same | 0, 50 | 0, 41 | 1.3%, 69 | 49%, 69 |
| **2, and the throughput is averaged over two more round trips** (chosen) | 0, 50 | 0, 43 | 0.4%, 71 | 49%, 71 |

The cost is in the last column: a real overload on that network queues 20 ms longer. The real round trips vary more than the simulated ones, so k is not 1.
A round trip under 1 ms counts as 0, so that the window on one machine is unchanged; otherwise a seed of `OrderBurstTest` had no queue to test.
Subtracting that millisecond instead brought refusals back in `DistantGatewayTest`. The reserve was therefore small, and the longer average was added.
A flow that starts during a pause is still limited, because the partition has no throughput to go by. The first draft of `DistantGatewayTest` did
that, and had 48 refusals with one of two seeds.

## The target venue again: questions

1. Does 0.3.0 have a lower worst window in `venue` than the current code, on the same machines and in consecutive runs?
2. Do the measured round trip and the drain of a starved partition remove the refusals of `venue-long-tail`, and what sets its p99 then?
3. How much of a core does the coordinator's thread use with 4,000 pairs?
4. What do the clients of two zones see when the third is cut off?

The first needs the 91 machines of `venue`, and the others the 90 of `venue-long-tail`, because the slowest of many machines sets every figure.

## The target venue again: runs

Runs 10 to 12 had the measured round trip without the longer average, and the drain of a starved partition. Runs 11 and 12 followed each other on the same
machines. Run 10 was meant to use the quietest machines, but my script read an old probe, so its choice was arbitrary. All had 0 violations and 0 unresolved commands.

| Run | Scenario, seed | Code | Settled p50, p99 | Worst window | Refused | Moves | UDP p99: median and worst machine |
|---|---|---|---|---|---|---|---|
| 10 | `venue-long-tail`, 762812647 | Current | 62, 436 | 1,311 | 0.33% | 91 | 20, 80 |
| 11 | `venue`, 424915281 | 0.3.0 | 15, 63 | 178 | 0.07% | 43 | 20, 101 |
| 12 | `venue`, 420963713 | Current | 18, 52 | 81 | 0.001% | 22 | 14, 40 |

**No regression is visible.** The hosts were quieter in run 12, so this does not prove a gain either. Its median rose from 15 to 18 in the second half,
when the journals' steal time doubled.

**Refusals** fell from 1.7% to 0.33%, and to 0.05 to 0.35% in the seconds without a starved partition. The p99 of those seconds was 110 to 200, against 140 to 360 in run 3.
The worst window was a partition that lost half of its cores from second 18. Its drain began 4 s later.

**Standbys in a group of surges.** Pairs 1 and 3 had their standbys on the same spare, because a spare's delay level came first among the ties. Pair 1
therefore needed a snapshot of 160 MB and 1 s. Each moved pair's standby was then reloaded on an empty spare, which the next surge took. Five such loads were
released unused within 3 s, and one shared its spare with that snapshot; that spare's commit p99 was 91 in the second. Large standbys now spread over the
spares, and a hot pair's standby does not move within 2 s of another surge's migration.

**The coordinator.** A pair with 2 commands/s never fell below the idle threshold of 0.1/s, so each report and policy round visited all 4,000 pairs. With a
threshold of 10/s, a follower's thread fell from 0.72 to 0.46 cores. The leader's fell only from 0.81 to 0.69. The likely reason is that its policy round may take a fifth of the thread, and now runs more often.
Caching the occupancy was therefore not built.

### The last series

Commit `4c9d8a32`, on other machines, which were chosen by a probe before each run. The two series took 331 core-hours. Steal time is that of the median
gateway and the worst gateway or partition. Run 14 had 65,536 unresolved commands; no run had a violation.

| Run | Scenario, seed | Settled p50, p99 | Worst window | Refused | Steal time | UDP p99: median and worst machine |
|---|---|---|---|---|---|---|
| 13 | `venue-long-tail`, 549412079 | 91, 299 | 1,360 | 0.51% | 0.8, 3.7 | 32, 91 |
| 14 | The same with a cut, 214185148 | 434, 38,273 | infinite | 1.8% | 1.0, 4.0 | |
| 15 | `venue`, 317154843 | 33, 140 | 336 | 0.08% | 1.0, 3.6 | 31, 74 |
| 16 | `venue`, 113960396 | 38, 455 | 1,044 | 0.27% | 1.6, 3.9 | 43, 173 |
| 17 | `venue`, 841875196 | 36, 157 | 354 | 0.02% | 1.4, 4.1 | 33, 134 |

These hosts had twice the steal time and round trip of run 12, and the medians doubled too. The builds also differ by 45 minutes of changes, and 0.3.0 was not run
here, so a regression between them is not excluded. The gain of the standby changes could not be separated from the hosts either. The coordinators' threads used
0.65 to 0.92 cores in run 13, so their gain in run 10 may also be the hosts'. It needs a new profile.

### A resume of 31 s

In run 14 the zone returned at second 28. Its largest maker, with 195,000 commands/s, got no result until second 59.5. Its gateway then served 120,000 to
195,000 commands in every second until the drain timeout at 67.8, when 663,391 were pending. So the session was not stuck, and the unresolved commands are its window.

The zone's feed of pairs 2 and 3 had a gap of over a million outcomes in each. Between seconds 33 and 36 it started three replays of pair 2 for sessions and one more
regeneration, all from sequence 0 and for outcomes beyond 4 million: it found no earlier checkpoint. Its replay threads were busy until after second 59. At 59.2
it finished loading a checkpoint of pair 3, which no request needed any more.

The maker's gateway received under 5 MB/s meanwhile, so it was waiting and not reading a long chain. At second 37, three of its shards had also lost their cursor on pair 2.

The link between the replays and the resume is only their timing. A feed's read that has fallen back to a replay never tries the copy from the other feed
again, and I first meant to add that retry. But the gateway itself moves a read to the other feed after 200 ms, and that feed logged no gap, so the retry would not
explain 31 s. It was not built. The open questions are why the other feed did not answer, whether the wait was the session's or its shard's recovery, and why pair 2
had no usable checkpoint. A gateway logs nothing about a slow resume, which is the first thing to add.

A [later reproduction](bugs/resume-on-many-pairs-is-slow.md) showed that the gateway can read long chains at that low rate, and take that long.
