# Failover with thousands of pairs

Times in this entry are simulated, unless it says otherwise.

## Work for each pair that exists

Each partition sent a row for every copy to every coordinator, 40 times a second. The leader compared every pair's trading
status in each round, and rewrote every pair's placement in ZooKeeper after any change.

| Option for the reports | Result |
|---|---|
| One stream of changes, and a complete report after a gap | Not built. A complete report exceeds the limit of queued bytes, so it can cause the next gap. |
| **Rows ordered by their last change, and one version for each connection** | Chosen. A slow coordinator skips intermediate values, and no gap exists. |

A temporary check compared every cached row with a new one in 150 random seeds. It found 14 stale values, all of
`checkpointSequence` or of a target's `requiredBytes`. A value that stayed stale would have been counted in each report.

The `placement` record now lists only hot pairs, moved ones and the registry. A takeover opened three connections for each pair
to list its checkpoints; the requests of one round now share a connection to each server.

One run of real processes, at a load average of about 100, compared 4,000 idle pairs with 40: 1.3 times the cores, and 1.0 times the
bytes. The 1,000 pairs of a killed partition traded again after 588 ms. That run includes the [active sets](idle-pairs.md), and the
changes were not measured one by one.

## Two lost partitions

A pair that loses two copies is a suspect of the [quarantine](quarantine.md), and a partition took over one suspect at a time. Two kills make hundreds
of suspects. With 600 pairs and a journal round trip of 10 ms, 100 had no owner one second after the second kill. With batches of an
eighth of the lost partition's copies, all have one. A pair that really crashes large partitions can now stop one more before it is found.

## Starved journal links

A partition counted as cut off if any other one reached the journal at that instant. With links that stall in turn for 700 ms, 600 pairs had 3,246
takeovers in 9 s. The other partition must now have had prompt responses for 2 s, or else the takeovers need the move budget for the first 5 s.
The same load then gave 102. Its first stall has no other delay before it, and so equals a cut. `ManyPairsFailoverTest` starts with a delay
of all links, and allows 20.

## A zone

| Zone with 41 of 121 pairs | Before | After |
|---|---|---|
| Killed, with the leader | No takeover within 60 ms | All within 25 ms |
| Paused, with the leader | None within 200 ms | 27 within 125 ms, all within 250 |
| Paused, without the leader | 8 within 200 ms | 26 within 125 ms, all within 250 |

The acting leader no longer waits if the leader's connection has closed, or its zone is silent. A shorter timeout for every silence of the leader was rejected: a
leader that is busy with a thousand takeovers would get a rival. The silence of a whole zone has its own timeout of 100 ms.
The aim of 200 ms for a pause was missed. The last pairs probably have no standby, and first read from the paused replica.

A take-back after an unconfirmed handoff now expires like an ordered takeover. It had waited through a cut, and then fenced the new owner.

## Equally slow gateway links

With 500 ms on every link, the partitions were reported as unreachable in turn, but not all at once, and the idle registry was taken over.
A partition now counts as cut off only beside one that has been reachable for the whole grace period. That alone did not suffice:
an owner's outcomes hide its round trip, whereas an idle partition is silent between two pings. The gateway's timeouts are therefore at least four
round trips of its fastest link.

## What failed

`LeaderIsolation` does not restart its timeout at an election. A restart failed seed 6 and `ConfirmedRestrictionTest`, and was reverted. Seed 57001414 of commit ff6d8074 also failed with the
fix applied there. Neither coordinator can learn across the cut that the other hears no more gateways. They would have to
publish those counts in ZooKeeper.
