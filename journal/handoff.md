# Handoff: probes, one append, and no holding

## Problem

Between the source's last outcome and the target's first, every trader of the pair waits. The cutover must also be safe
if either side dies at any instruction.

## Choices

**One append, not a takeover.** A takeover costs a fence round with a sync, an append with a sync, and a read of the
adopted tail. The handoff costs one hop and one append, which the tail's commands needed anyway.

Commit f1f5849 has the plain takeover. `scenarios/cutover.yaml` timed both, alternately, on a machine with a load
average of 49 to 79: from the seal until the source heard that the new epoch had committed, over 20 migrations per run.

| | Median per run, ms | Worst per run, ms |
|---|---|---|
| One append | 2.5, 2.6, 2.3 | 6.3, 8.6, 8.6 |
| Plain takeover | 5.7, 4.4, 4.4 | 12.1, 8.3, 6.6 |

An ordinary command took 2.0 to 2.9 ms at the median in those runs, so the handoff costs about one command's latency.
The table flatters the takeover, whose resent commands need a further append after that point.

**The target reads the journal, not the source.** Streaming entries from the source would make the handoff trivial, but
needs a buffer that grows with the snapshot's duration, and a second mechanism for standbys and takeovers. With the
journal as the buffer, a target, a standby and a partition that takes over are one class, and a target whose source
dies continues where it is. The source keeps only the entries that the target has not applied, for the `Handoff`.

**A probe measures the drain time.** Lag divided by replay rate is unusable near the end: a target that has caught up
replays at the intake rate, whatever its capacity. The source instead names its last entry, and times by how much the
target's answer trails its own. The same answer carries the state hash at that entry, so no cutover happens unverified.
The budget starts at 1 ms and grows with the time in catch-up, so a slow network needs no setting.

**Duplicates are filtered when applied.** Filtering before the journal would need a session table for uncommitted
entries, which a takeover would have to roll back. The cost is that resent commands are journaled twice: 77 entries in a
`slice` run of 11M commands.

**The target does not hold early frames.** The design lets a partition hold commands for an epoch that it is about to
activate. The `Handoff` is flushed before the route, and has one hop to travel against the gateway's two, so that is
rare. The target rejects such a subscription and announces its route on activation, at which the gateway resends at
once. That costs one more round trip in the rare case, and no buffer.

**A fenced owner announces nothing.** The first version passed the replica's promise on to the gateways as a route. A
promise may never become an epoch, and a second partition can start the same term, after which gateways would ignore the
true route. Only the holder of an epoch or of its `SEAL` announces it.

**Warm-up on a real pipeline.** Running the matcher alone would leave the socket, journal and migration code cold, and a
simulated environment would train the compiler on the wrong classes. Each partition instead runs a throwaway cluster on
loopback for 4 s, about 170 migrations. A run without warm-up was not measured; a cold JVM took 368 ms to load a snapshot
that a warm one loads in 109 to 163 ms.

## A lost gateway during repeated migrations

Each epoch counted a gateway's absence from 0, so a pair that moved more than once a second never journaled
`GATEWAY_LOST`. The independent check saw orders stay tradable for 5.7 s. In `GatewayLossTest`, the old code wrote no such
entry during 6 s of migrations, and wrote it after 1.7 s with one take-back.

| Option | Result |
|---|---|
| Carry the time without a subscription | Not built. Every cutover ends all subscriptions, so a live gateway that misses several short epochs would be lost. |
| Each partition times its own missing connections | Not built. A target whose cut has just healed would declare a reconnecting gateway lost at the cutover. |
| Carry the time without a connection to the owner | Chosen. The entry follows a kill within 1.2 s at every migration interval, and with a take-back. |

In one run with real processes, both gateways were killed while pair 5 moved 3 times. It wrote the entry 1.43 s after the
signal, as did the pairs that did not move.

`ConsumerHello` names the gateway, and `Handoff` has the counts, which raised the internal protocol version to 3. A
connection to either partition resets the count. The time without a subscription still counts within one epoch, for a
gateway that is connected and does not subscribe. It first gets the transport's 3 s, because a pause of 1.8 s otherwise
cancelled orders only on the pairs that had moved. A takeover after the owner's failure has no counts to inherit, and
waits the whole second.

## A takeover by the target at the seal

In seed 22035603 at 7130944, the coordinator ordered a migration's target to take the pair over 0.5 ms before the source sealed.
The target closed their connection, the source took that for a failure, and its take-back fenced the successor although the
coordinator held the source to be cut off from the gateways. Accepting the handoff during a takeover was not built: once the
target has promises for a new term, the granted epoch is already fenced. The target now announces its takeover before it
closes, and a sealed source becomes a follower. The same seed then has one new term instead of two.
