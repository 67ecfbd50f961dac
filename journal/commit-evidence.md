# Refusing orders for a pair that cannot commit

## Problem

Admission checked only credits, and an idle pair keeps 8,192 of them per shard. An immediate-or-cancel order that was sent 10 s after its
journal group had died was forwarded, and filled when the group returned. Until then it held back its session's results on other pairs.
A forwarded command can never be refused, so the gateway must know of the outage before the first order arrives.

## Options

These were compared by argument; only the last was built.

| Option | Result |
|---|---|
| The gateway times its oldest forwarded command | The first order on an idle pair is still forwarded, on every shard. |
| The owner grants no credits without a quorum | One frame per pair and shard, and a paused or cut-off owner sends none. |
| The owner rejects the order | Not definite: the gateway may have sent a copy to an earlier owner. |
| `ConfirmOwner` before the first order on an idle pair | Two more round trips for most orders of a quiet pair. |
| **Evidence that expires, per partition and group** | Chosen. No cost per pair, and one comparison per order. |

The existing link probe could not serve as the evidence. A replica with a hung or full disk answers it, and only one is in flight, so a quorum
with a round trip of 1.2 s would have appeared dead for part of each round trip.

The gateway asks, instead of the partition announcing. A cut in either direction then ends the evidence, and no unsolicited frame makes a
partition that receives nothing appear responsive to `PartitionMonitor`.

The age is measured on the monotonic clock, so a gateway's own pause lets the evidence expire: the group may have died meanwhile. Orders
then wait in the admission queue for one round trip, and are not refused.

A FIX request is stored on group 0 before it is submitted. If that group is also the pair's, the request reaches admission only after the
outage. The adapter therefore fixes the order's deadline on arrival.

## Cost

At most 10 probes per second between each partition and replica, and 5 requests between each shard and partition, each with one response.

## Evidence

Without the change, 13 of the 14 refusal cases of `CommitOutageTest` failed; the fourteenth, a stall of one log, was added afterwards.
`QuorumLossTest` covers FIX.
