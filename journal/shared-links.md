# Shared links and the write budget

## Problem

On 92 machines the venue's median was 8 ms at light load and 27 ms at its normal load. Each of a gateway's 4 shards had a link
to each of 43 partitions. The machine carries about 10,000 writes/s before its round trip grows, so a link could write only
every 10 ms or more ([venue](venue.md#which-limit-prevents-50-ms)). Latencies below are in ms.

## Where the shards' traffic merges

| Option | Result |
|---|---|
| One thread owns the subscriptions, decodes all outcomes and passes them to the shards | Not built. A link carries about 8 commands per write, over 10 pairs. That is 5.7 batches with one subscription per gateway and 7.3 with one per shard (computed), in the same packet. The thread would do all of the gateway's encoding, and a short ack needs the shard's copy of the command. |
| **Each shard has a stream of a shared connection** (chosen) | The relay thread copies frames without decoding them. Subscriptions, routes, cursors and credits stay per shard, so no proof of the handoff changes. The relay uses 0.3 cores at 60,000 and at 195,000 commands/s. |

A stream has a window of 256 KiB. Without it, a shard that reads a mass cancel slowly would fill the pipe without a limit, or
stop the link for all shards. A pipe is two swapped buffers under a lock, which each side takes once per round. A queue of
fixed chunks was rejected: a stalled shard would get 8,000 nearly empty chunks per second.

The gateway's thread also owns the catalog and the links to the coordinators, and adds up the shards' traffic reports.

### On one machine

The same build, with and without the relay for partitions on the gateway's own host, alternating. Each cell is p50 / p99.

| | Link per shard | Shared link |
|---|---|---|
| `peer-latency`, 3 s, 32 cores | 1.72 / 5.2, 1.83 / 3.9, 2.22 / 5.8 | 2.00 / 3.6, 2.06 / 4.0 |
| `peer-latency`, an 8-core VM | 3.8 / 18, 3.3 / 11, 2.4 / 7.8 | 4.4 / 14, 3.1 / 10, 3.6 / 11 |
| `slice`, 10 s, 32 cores | 2.6 / 14, 4.1 / 11 (7% steal time) | 3.3 / 11, 3.3 / 13 |
| The same, cores of all nodes | 13.1, 13.5 | 13.2, 14.5 |
| `capacity --scale 0.7`, an 8-core VM: the best step's goodput | 1.09M, 1.10M | 0.87M, 0.94M |

The runs are few and noisy. The hop costs about 0.2 to 0.7 of the median and saves no CPU, because loopback has no packet
budget. So a shard keeps its own link to a partition on the same host, and the order path of `capacity` is unchanged. To
share those links too, remove the comparison of hosts in `Gateway.createPartitionConnector`.

## The write budget

It replaces two pacers per event loop, each of which wrote all its links at one instant.

- A token bucket allows a number of writes per round trip. The estimate is a running median, because the mean followed the
  slowest few machines.
- A receiver states in each block how many links send to it, and a link takes no more than that share of the budget. Otherwise
  20 gateways with one busy pair would each spend their whole budget on its owner.
- Waiting links write by the product of bytes and waiting time. This gives the hot pair's link 2.6 times the rate of the others.
- A response is free, once per received block. Formerly a maker's fill could use that write, and the ack then waited. The
  publisher now marks frames without a result as unsolicited.

Settings changed every 3 s within one run of the whole venue at 1.4M/s, with 6 s measured for each.

| Writes per round trip; a link's share of its receiver | `other` | `hot` | Gateway: UDP echo, packets/s sent, busy cores |
|---|---|---|---|
| 20; 1 | 21.3 / 78 | 22.8 / 89 | 3.5, 9,500, 5.2 |
| 32; 1 | 21.6 / 86 | 25.0 / 77 | 4.1, 11,800, 5.4 |
| 32; 1, no frame marked unsolicited | 22.6 / 87 | 23.6 / 74 | 4.3, 11,700, 5.3 |
| 32; a half | 22.8 / 87 | 25.8 / 80 | 4.2, 11,900, 5.3 |
| 48; as at 20 | 22.9 / 92 | 25.7 / 83 | 4.5, 13,200, 5.3 |
| 80; as at 20 | 23.5 / 89 | 25.2 / 79 | 4.5, 13,000, 5.4 |

The optimum is flat: what a larger budget saves in waiting, the network adds in queueing. The gain of the unsolicited mark is
within the noise. With 3 gateways and 3 partitions, a share of 1, 1/2, 1/4, 1/8 and 1/16 gave medians of 8.6, 8.7, 8.3, 9.2
and 10.2.

I chose 20 from this table, which was a mistake. Once the gateways' rounds were short, the median gateway's link round trip
was 18.9, against 14.7 in an earlier run with 32 on other machines, and the links waited for the limit of 10 ms. The standbys'
periodic reads also counted as senders of a journal replica, and halved the appends' share. A link now counts only from its second
block in 10 ms. A second run confirmed 32. Its report was lost, so these are the means of the shards' link round trips:

| Writes per round trip | p50 / p99 | Gateway's UDP echo |
|---|---|---|
| 20 | 15.7 / 32 | 3.3 |
| **32** (chosen) | 14.6 / 30 | 3.6 |
| 32, with sleeps that do not grow under CPU pressure | 14.5 / 31 | 3.9 |
| 32, with no sleep in the relay or the partitions | 14.4 / 30 | 3.9 |
| 48 | 14.8 / 30 | 4.1 |
| 72, with no sleep in the relay or the partitions | 15.5 / 32 | 5.6 |

A feed's frames still wait 2 ms for more outcomes. That saves the feed's CPU, also on one machine, and is not on an ack's path.

## A saturated gateway machine

At 195,000 commands/s on 3,000 sockets, a gateway's machine used 7 of its 8 cores: 2.2 for the shards, 2.4 for the load
generator and 1.6 for the network tunnel. A shard's link code took 8% of its samples, and its system calls 54%. A round read all
sockets and then wrote all, and took up to 30 to 60 ms. A command waited for part of a round six times, but only the two waits before a
write can merge system calls. So a round now writes to clients for a time slice, and the backlog waits there.

One gateway with its generator, 400 pairs, settings changed every 3 s:

| Slice: at least; share of the round's other work | 66,000/s | 180,000/s | 180,000/s with TLS |
|---|---|---|---|
| No limit | 12.2 / 26 | 35.6 / 102 | 61 / 177 |
| 1,000 µs; 1 | 12.7 / 27 | 34.3 / 82 | |
| 200 µs; 1/2 | 12.2 / 28 | 28.3 / 86 | |
| **500 µs; 1/4** (chosen) | 12.6 / 28 | 25.0 / 77 | 47 / 142 |
| 500 µs; 1/8 | | | 42 / 153 |

The smallest share was not chosen: with clients that never batch, reads alone can saturate a shard, and the wait for a write then
grows with the divisor.

Tried in the same way, and not kept:

| Change | 66,000/s | 180,000/s |
|---|---|---|
| First run: none | 12.2 / 30 | 38 / 110 |
| Each shard and load thread pinned to its own core | 11.6 / 27 | 37 / 125 |
| A shard and a load thread on each of 4 cores | 11.2 / 24 | 84 / 427 |
| `SCHED_BATCH` for both | 12.2 / 27 | 40 / 97 |
| Second run, on a slower machine and with a quarter of each receiver's budget: none | 18.7 / 32 | 33 / 85 |
| No sleep between the rounds of the relay and the partitions | 18.0 / 30 | 29 / 86 |
| No sleep in these, the shards or the load threads | 22.8 / 54 | 44 / 121 |
| Sleeps of 200 µs that do not grow under CPU pressure | 16.8 / 40 | 28 / 79 |

## Idle pairs

A pair without outcomes sends a gateway nothing. An active pair sent every subscriber its cursor each 100 ms, which was 320,000
messages/s in the venue. It now does so only if the subscriber's cursor is that old. A shard of the venue has 37 commands/s
on a pair, which leaves about a quarter of them (computed). One frame with many pairs' cursors was not built: frames
already share a compressed block. A feed still gets two heartbeats per second and pair, as evidence that the owner reaches its
journal.

## The venue

Every run at the full size, on 20 gateways with 8 cores and 71 other nodes with 4, used as they came. A letter names a set of
machines. Every run with a report passed verification with no unresolved command. Figures are over all populations, and the
worst window is that of the worst one.

| Code | Machines | Scenario, seed | Light load | Settled | Worst window | Hot pairs' cutover p99 |
|---|---|---|---|---|---|---|
| Shared links and the budget | A | `venue` without the second move, with changing budgets, 645074935 | | 22.8 / 89 | 130 | 89 |
| The same | A | `venue-market-wide`, 345470208 | 7.5 / 18 | 77 / 1,671; 19 at 1.2M/s | 2,834 | 102 to 125 |
| `6c7a3a17`: time slices, budget 20 | B | `venue`, 472281208 | | 22.4 / 55 | 83 | 53 |
| The same | B | `venue-market-wide`, 200539582 | 8.1 / 21 | 73 / 348; 22 at 1.2M/s | 778 | 61 to 69 |
| Budget 32 | C | `venue` with changing budgets, 987868831 | | No report: my script stopped the cluster too early | | |
| The same | C and 124 more | `venue-large` with 7 spares, 159739868 | | 30.1 / 74 | 1,237 | 75, 537 |

No floor holds: 15 for `venue`'s median, 50 for its cutovers, 40 and 500 for `venue-market-wide`. The final code has not run at
the full size, and neither has TLS or a silent failure. With one gateway at 66,000/s, successive runs had a median of 12.2 in
plaintext and 14.9 with TLS.

The model predicted 9.6. At 1.2M/s on set A, the client's 18.6 consisted of:

| Part | p50 |
|---|---|
| Commit: a round trip, the journal link's budget and a sync | 5.8 |
| The round trip between gateway and partition, by UDP echo | 3.6 |
| The rest of the link round trip: the wait for the budget, matching and the hops between threads | 5.3 |
| Between the client and the shard's link: the generator, the sockets and submission order | 3.9 |

The model has no client and no shortage of CPU. The link round trip was 11.5 to 12.6 on gateways without steal time, and 21 on
the slowest. At 60,000 commands/s a gateway's machine uses 5.3 of its 8 cores, and its threads wait 0.7 s for a core per second of
running.

Two faults distort the runs on set B, and were changed afterwards. False takeovers in the first 2 s after the start displaced over
100 pairs, which returned during `venue`; the hot pair reached its spare before the surge. In `venue-market-wide`, clients
changed their gateway 10,250 times, and then crossed the network.

### 2.5 times the venue

The median was 1.3 times the venue's, on other machines. CPU per gateway and partition did not grow.

| What grows faster than the load | State |
|---|---|
| The coordinator sorted all partitions' delays for each load report | Fixed before the run. It was a quarter of the thread's work in a simulation with 258 partitions. |
| Each shard sent each coordinator a traffic row per pair | One row per gateway and pair now; that still grows with their product. |
| The coordinator's reachability matrix, rebuilt in each round | A sixth of that simulation's work; unchanged. |
| Links per gateway | With 107, most wait for the 10 ms limit. The link round trip rose from 14.6 to 26, of which this explains about 3 and the network 2. |

The second migration refused 1.7% of the hot pair's commands, and 524 were never accepted. The source's matching stage stalled for
60 ms at the start of the snapshot; the cause is unknown. There were 14 takeovers without an injected fault; some partitions lost up
to 1.9 cores to steal time. The coordinators' figures of this run were not collected.
