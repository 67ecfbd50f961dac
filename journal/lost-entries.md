# Derived data after the journal has lost entries

## Problem

Copy all three journal directories, trade, restore the copies, start and trade again. At 8d37aaa the feed then served four
orders that no longer existed and omitted four accepted ones, and `status` said Ready. Old copies of all three disks look
like a restart to the journal, so only derived data can show the loss. The same fault existed wherever a position was
only a number: a checkpoint, a standby or former owner, a market data book and a gateway's cursor all continued a log that
had reused their sequence.

## What identifies a position

None of the rejected options was built.

| Option | Result |
|---|---|
| The length of the log | Misses a node that was away while the restored log grew past it. |
| Sequence and epoch | The restored promises are old too, so the next takeover can reuse the lost term. |
| The replicas' incarnation numbers | They are restored with the disks, and repeat. |
| A running hash of the log | Costs time per entry, and the stored outcomes of 0.1.0 do not have it. |
| Sequence and timestamp of the last entry (chosen) | Every outcome already has both. A snapshot needed 8 more bytes. Two histories are confused only if an owner stamps the same sequence with the same nanosecond. |

## Who compares

- A journal reader reads its predecessor again after each reconnection or change of replica. That one check covers
  checkpoints, standbys, former owners, regeneration and market data.
- The owner checks each subscriber's cursor, so a gateway needs no link to the journal, and a feed's stream never mixes two
  histories. Its retained records decide at a cutover; otherwise it asks the journal.
- A feed compares its last outcome at its start, and whenever a replica reconnects. The cost: a restarted feed serves
  nothing until a replica responds.

Only the journal's response is evidence: another timestamp in a committed entry, or two voters whose logs end before it.
An owner's own log is not, because a fenced owner can be behind a subscriber. The random simulation fails on any report.

## Acceptance

An acceptance is one timestamp, and covers every lost entry before it. Accepting each report instead would stop the pair
again whenever a feed returned, or a regeneration met an old checkpoint. The timestamp is in ZooKeeper: losing it only
makes the cluster ask again.

A feed discards the pair's whole stream instead of searching for the last common outcome. That costs regenerations after an
event that already needs an operator.

A feed disk of another cluster and three emptied journals look the same from the journal. The feed therefore records a
fingerprint of the cluster secret. Outcomes stored under another secret are still compared, but are discarded without a report.
