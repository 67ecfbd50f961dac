# Partial network cuts

## Problem

The simulation checked progress only after its faults had ended, so it could not see a cut that stops a pair for as long as it
lasts. `LivenessCheck` now freezes a cut between two sets of nodes, and some paused nodes, in a tenth of the seeds. It requires
acks on every pair and 4 s without a takeover. Before any fix it found 10 violations in its first 83 draws, and all five cuts of
`PartialCutTest` failed: four stopped the pair, and one changed its owner without end.

## Causes and changes

| Cause | Change |
|---|---|
| A successor that reached one replica obtained its promise, which stopped the healthy owner | A takeover first waits for a response from two replicas. It costs one round trip. |
| A leader that heard no gateway or no journal quorum knew nothing about them | Each partition reports whether it reaches a gateway and each group. A successor must reach both. |
| The leader heard only partitions that could not serve, and stayed | It resigns, as it did when it heard none |
| Followers that missed the leader acted against it | Every node relays the leader's heartbeat |

The changes were tested together, not one by one. An exponential backoff of the acting leader had been tried earlier, and left
pairs without an owner after the other side failed; the relay needs no delay.

A sweep of 100,800 seeds then failed 13:

| Seeds | Cause | Change |
|---|---|---|
| 11 | One cut silenced several holders of a pair, which was quarantined as if it had crashed them in turn | A silence is attributed to the pair only if that partition was heard after the previous failure |
| 1 | At first only journal nodes relayed the heartbeat, and the followers reached none | Every node relays it |
| 1 | The check's trader also sent random load, so it miscounted its probes and stopped sending them | It sends only probes |

The next sweeps failed 7 more:

| Seeds | Cause | Change |
|---|---|---|
| 3 | A new connection counted as a response, so a paused replica passed the pre-vote | Each new connection is probed |
| 1 | A cut after an earlier failure still caused a quarantine | No silence that another partition shares is attributed |
| 3 | The check paused a replica whose peer was a learner, so no quorum existed | The check resumes that replica |

Two more seeds cut off every partition to which earlier kills had restricted a pair. A quarantine whose last failure is a
silence now restricts nothing, unless two partitions fell silent in turn.

## Cuts between replicas, one-way cuts and slow nodes

After the changes, 7 of 207 draws still failed, each with a cut between replicas of one group. The writer now relays entries
between them, and the check draws such cuts, one-way cuts and slow nodes. The three quarantine rules above were replaced
(quarantine.md). The first 30,000 seeds failed 7:

| Seeds | Cause | Change |
|---|---|---|
| 1 | Pairs returned to their slow home at once | A suspected partition is no migration target |
| 1 | The elected coordinator reached no journal quorum, so it could not read the catalog and ordered nothing | It acts as the acting leader meanwhile |
| 2 | The only quorum included a slow replica, and the load probably exceeded what the plan's limits then allowed | The check counts a slow node as failed |
| 1 | A slow partition matched one unit of work per round, which is 20 commands/s | The check bounds the delay by the plan |
| 2 | The owner retained outcomes for less time than a slow feed or replica needed, so gateways never caught up | The same. With the default retention this needs a delay above 250 ms, which was [fixed later](bugs/slow-feeds-stop-gateway.md). |

The check still keeps all gateways on one side, and ends a cut between replicas while one of them is a learner.

`scenarios/partial-cuts.yaml` applies six cuts to real processes. In 3 runs at a tenth of the scale on 8 cores, the longest
recovery was 805, 891 and 652 ms, always where the gateways reach neither the owner nor the leader.

## Solved later

Two later sweeps, of 100,000 and 50,000 seeds, failed the liveness check once each. Neither gave a wrong result.
See the fixes of [the first](bugs/slow-quorum-starves-gateway.md) and [the second](bugs/repeated-return-with-a-slow-quorum.md).

| Seed | Observation |
|---|---|
| 42004305 | A cut left the owner a quorum only with a slow replica. Its queue of 48 entries stayed full, and one gateway's batches were rejected with `COMMAND_GAP` until the timeout. The detector does not replace an owner whose quorum is slow. |
| 43025219 | A slow home partition did not confirm handoffs within the plan's 50 ms. Each return ended in a take-back, and the policy retried with a doubling delay. |
