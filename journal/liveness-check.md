# The liveness check without its exclusions

`LivenessCheck` had been narrowed after failing seeds. Each narrowing hid a bug, or could have.

| Before | Now | Bug |
|---|---|---|
| It healed a journal group's links and resumed its replicas while one was a learner | It repairs nothing. It ends early, and counts that, only if a learner has no path to a peer and the quorum needs it | bugs/restarted-replica-needs-both-peers.md |
| A feed's or replica's delay was at most a quarter of the outcome retention | No limit | bugs/slow-feeds-stop-gateway.md |
| A slow node counted as failed | It counts as working | bugs/slow-quorum-starves-gateway.md |
| All gateways were on one side and never paused; feeds and added partitions had no cut or pause | Any node has any fault | bugs/no-owner-for-a-minority-of-gateways.md |
| A successor had to reach a majority of the coordinators | One suffices, with ZooKeeper | bugs/isolated-coordinator-holds-the-election.md |
| One session on any gateway sent a cancel | One session per gateway and pair sends a cancel and a new order | |

`RecoveryCheck` took any ack of a query as proof of trading, so a pair that rejected everything passed. It now counts only executed
queries, and requires an accepted order on each open pair.

`SimulationTest` required one throttled migration to complete, and a step after the faults supplied it: none completed among the faults in
1,500 seeds. The two cases now have separate counts, and both are required. The step also runs before the faults stop, in 12% of the
seeds, which gave 24 such completions in 3,000.

## Capacity

An intermediate version limited the delays in advance by an estimate of the load, and waited for the end of surges. That hid
[an unbounded outage](bugs/no-takeover-with-one-slow-partition.md) and [repeated returns](bugs/repeated-return-with-a-slow-quorum.md).

Now every delay is drawn from 1 to 60 ms. Only after a timeout does `CapacityMonitor` compare the commands that were sent, and the entries to
replay, with the plan's limits per delayed round:

| Limit | Applies to |
|---|---|
| `round_work_units` | A partition's backlogged matcher |
| One chunk of outcomes, from 4 | A partition's backlogged publisher |
| Half of `max_unapplied_entry_count`, per pair | Its owner, and a replica without which the owner has no faster quorum |

A member whose load exceeds a limit loses its delay, and all other faults stay. Every probe without an ack must depend on such a member.
A second wait of 9 s above a utilization of 0.5, and an exemption for repeated returns, were removed. The former hid
[a needless takeover](bugs/slow-owner-replaced-by-slow-partition.md). In 3,957 checks, 22 delays ended early; `SimulationTest` allows 5%.

To find these cases, the check ran in every seed from 52200000, with 35% of the members slow instead of 10%. With only the partition's first
and third limit, 14 of 1,500 seeds failed: 2 for the outage, and 12 that pass with the replica's limit and the second wait. Seed 52202132 then showed the publisher's limit.

## An overload that is not proven

Seed 53116609 still fails without its [duplicates](bugs/full-queue-fills-with-duplicates.md). The only possible owner takes 52 ms per round,
with 8 work units per round and 4 unapplied entries per pair. Each of three pairs receives about 30 commands/s and serves 21, so a command
waits for over 5 s. The minimum credits of `PartitionAdmission` admit that backlog. `CapacityMonitor` checks each limit alone, and counts one unit
for a command that is not applied, so it proves a utilization of only 0.81. The check was not loosened for this case.

The bound of two rounds per entry was too low. The matching thread's result arrives in a third round, unless the round's entries fit in one
slice. With that bound, `CapacityMonitor` proves the overload, and the seed passes on release 0.3.0.

Seed 55083481 still fails there. One slow partition inherits all six pairs, and its matcher does 2,109 of the 2,224 work units that the 9 s
allow. Detecting the owner's failure accounts for most of the difference. A load at the capacity, and not above it, is not excused.

On releases 0.4.0 and 0.5.0 that seed draws another scenario, and passes. A scripted run on 0.5.0 therefore repeated its main faults, without its one-way cut: a partition with the seed's work limits
and a round delay from 1 to 60 ms inherits six pairs from a paused owner. None of 1,016 runs at 30 to 300 commands/s failed the check. Of the first 416, 12 reached the timeout with a proven overload, and
at least one other waited for 8.8 s. The other 600 also had the seed's gateway limits and outcome retention, and none reached the timeout. No fix is known to apply, so a load near the capacity may still exceed the 9 s.
