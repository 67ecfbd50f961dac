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
| 20; 1 (chosen) | 21.3 / 78 | 22.8 / 89 | 3.5, 9,500, 5.2 |
| 32; 1 | 21.6 / 86 | 25.0 / 77 | 4.1, 11,800, 5.4 |
| 32; 1, no frame marked unsolicited | 22.6 / 87 | 23.6 / 74 | 4.3, 11,700, 5.3 |
| 32; a half | 22.8 / 87 | 25.8 / 80 | 4.2, 11,900, 5.3 |
| 48; as at 20 | 22.9 / 92 | 25.7 / 83 | 4.5, 13,200, 5.3 |
| 80; as at 20 | 23.5 / 89 | 25.2 / 79 | 4.5, 13,000, 5.4 |

The optimum is flat: what a larger budget saves in waiting, the network adds in queueing. The gain of the unsolicited mark is
within the noise. With 3 gateways and 3 partitions, a share of 1, 1/2, 1/4, 1/8 and 1/16 gave medians of 8.6, 8.7, 8.3, 9.2
and 10.2.

A feed's frames still wait 2 ms for more outcomes. That saves the feed's CPU, also on one machine, and is not on an ack's path.

## Idle pairs

A pair without outcomes sends a gateway nothing. An active pair sent every subscriber its cursor each 100 ms, which was 320,000
messages/s in the venue. It now does so only if the subscriber's cursor is that old. A shard of the venue has 37 commands/s
on a pair, which leaves about a quarter of them (computed). One frame with many pairs' cursors was not built: frames
already share a compressed block. A feed still gets two heartbeats per second and pair, as evidence that the owner reaches its
journal.
