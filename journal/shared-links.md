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
block in 10 ms.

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
