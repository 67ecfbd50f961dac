# Safety review

A model that wrote none of the code read the partition, the journal's replication and storage, the gateway's resume, the
transport and the ZooKeeper store against the invariants. It found no loss of data and no wrong answer within the fault
model. It found the stalls and limits below. Each of the first four has a test that failed with the fix removed.

## An owner that only the gateways cannot reach

Heartbeats, pings and journal probes all succeeded, so the owner kept its pairs for as long as the cut lasted.

| Option | Result |
|---|---|
| Use the closing of the data links | Not built. The transport needs 3 s, which is the whole recovery floor. |
| Ping on the data links | Not built. A backlog of outcomes on a hot pair would look like a cut. |
| Ping on a `Link` of its own | After a cut had ended, the link's pending attempt took up to 1.2 s to fail, and a takeover followed on a healthy cluster (seeds 228, 2821). |
| Ping on a connection of its own, with a new attempt every 200 ms of silence | Chosen. The test requires an ack within 2.5 simulated seconds of the cut. |

A strict majority decides, so one of two gateways cannot move a pair back and forth. The gateways must reach another
partition, or a takeover could not help.

## A gateway that needed a feed to trade

A successor's outcomes start at its snapshot or checkpoint, and an idle gateway's cursor was up to 100 ms older. If the
owner died in that interval, the gateway stopped trading the pair until a feed answered. A gateway that was paused or cut
off for longer than the retention had the same dependency.

| Option | Result |
|---|---|
| Advance every cursor before a freeze | Chosen. By itself it removes the gap from an ordinary failover, but not for a gateway that lags. |
| Skip the gap and disconnect the pair's sessions | Not built. It triggers cancel-on-disconnect, and those with missed reports still need a feed. |
| Retain more outcomes | Not built. A million take 116 MB per pair, and no count suffices after a checkpoint. |
| The owner replays the journal into a second book (`OutcomeRegeneration`) | Chosen, only while no feed is connected or after 3 s without an answer. It takes memory and a share of the owner's thread; neither was measured on a large book. |

## Seed 9998, and idle logs

Reproduced on the parent of 893add1. Replica 0 alone knew that entry 9 had committed, and its archived copy was damaged.
The takeover adopted its log, which replica 1 had to copy from entry 9. That read failed, and replica 0 could not repair
the file, because its peers serve only entries that they know to be committed. Each new term made the log of replica 0 longer.

Commit 893add1 does break this cycle, by reporting the commit in the failed read. It left one case: without a writer, as
for a FIX session that is logged out, the peer that holds the entries never reads. The file stayed damaged, and a third
replica that restarted stayed a learner. The repair now sends its peers a commit notice.

## More than 65,534 logs

Each FIX session adds a log to group 0 for good. The recovery answer counted logs in 16 bits, so one replica's restart
would have stopped the peers that answered it. The count now has 32 bits, and the 16 MiB frame holds about 400,000 logs.
Each idle log also kept a 17 KB chunk, which is now released once its entries are archived.

## Accepted limits

- A restarted gateway shard draws 17 random bits for its identifier. With probability 1 in 131,071 they repeat, and the
  owner does not notice the predecessor's loss, so cancel-on-disconnect does not apply to sessions that never return.
- The epoch history of each log, and a partition's set of used seals, grow by one small record per epoch.
- After the loss of two disks of a group, a checkpoint can be ahead of the journal. The takeover then does not finish.
  This was read from the code, not tested.
