# The liveness check without its exclusions

`LivenessCheck` had been narrowed after failing seeds. Each narrowing hid a bug, or could have.

| Before | Now | Bug |
|---|---|---|
| It healed a journal group's links and resumed its replicas while one was a learner | It repairs nothing. It ends early, and counts that, only if a learner has no path to a peer and the quorum needs it | bug-restarted-replica-needs-both-peers.md |
| A feed's or replica's delay was at most a quarter of the outcome retention | No limit for feeds. Replicas and partitions are limited by the load and `max_unapplied_entry_count` | bug-slow-feeds-stop-gateway.md |
| A slow node counted as failed | It counts as working | bug-slow-quorum-starves-gateway.md |
| All gateways were on one side and never paused; feeds and added partitions had no cut or pause | Any node has any fault | bug-no-owner-for-a-minority-of-gateways.md |
| A successor had to reach a majority of the coordinators | One suffices, with ZooKeeper | bug-isolated-coordinator-holds-the-election.md |
| One session on any gateway sent a cancel | One session per gateway and pair sends a cancel and a new order | |

The new limit follows from capacity. With `max_unapplied_entry_count` 4 and 60 ms per round, a pair commits at most 33 entries/s, while
the cancels of the load alone can be 50/s. Two seeds failed in that way before the limit existed. It covers only the base load,
so the check starts once the surges have ended.

`RecoveryCheck` took any ack of a query as proof of trading, so a pair that rejected everything passed. It now counts only executed
queries, and requires an accepted order on each open pair.

`SimulationTest` required one throttled migration to complete, and a step after the faults supplied it: none completed among the faults in
1,500 seeds. The two cases now have separate counts, and both are required. The step also runs before the faults stop, in 12% of the
seeds, which gave 24 such completions in 3,000.

## The remaining limits

The delay limit guarantees capacity, but a longer delay is not always an overload: it assumes all load on one pair, and also applies
to a replica that the quorum does not need. A model's review ran the check in every seed from 52100000, at commit 31cdb934:

| Change | Seeds | Failures |
|---|---|---|
| None | 4,000 | None |
| No wait for the end of surges | 1,500 | None |
| A partition's delay is limited by the command rate, not to 1 ms per work unit | 1,500 | 52100196: a successor replays 2,026 entries at one per round. 52100809: a takeover of 4.2 s, then probably a backlog at two work units per round. |
| No limit for replicas | 1,500 | 52100389: the home partition's only quorum has a slow replica. Returns miss the handoff timeout of 50 ms, and repeat with a delay that doubles from 300 ms, so owners do not settle in time. |

`Requirements.canTrade` excludes [one case](bug-no-takeover-if-gateways-miss-the-leader.md) that the guarantees cover.
