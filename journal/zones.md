# Zones

## Problem

Release 0.3.0 did not know which machines fail together. An owner, its standby and both feeds could be in one zone, and a limit of 64 standbys per partition
left 3,680 of 4,000 pairs without one. [The manual](../docs/zones.md) describes the result.

## Where a zone is stored

A zone is a rule in the catalog (`Zones`), not a component of `Member`. Members are compared by value to detect a replacement, so a component would have
made every member look replaced when a running cluster gets zones.

## Standbys

| Change | Reason |
|---|---|
| The owner's zone is the largest penalty of a standby's rank | All three cases of `ZoneStandbyTest` failed without it and the changes below |
| A source stays as the standby if the only other one is in the target's zone | Otherwise both copies are in one zone until a new standby has loaded |
| A small standby prefers the zone of its pair's home, or else one from a rendezvous hash | Idle pairs do not migrate back to a zone that returns. With standbys only in the other two, the next failure would put five sixths of the pairs in one zone; now it puts two thirds there. Both figures are computed, not measured. |
| That preference waits until the partition has been ready for 10 s | A flapping zone would otherwise receive and lose standbys in turn |
| A settled standby is visited only by the audit, and its checkpoints are delegated only from 20 commands/s on | Each visit sent two messages every 200 ms, which is 40,000 a second with 4,000 standbys |
| Loads are limited by estimated time, not by count | Two loads per round need 100 s for a partition's 1,000 standbys, and 40 need 5 s |

The first version of that budget broke `OverloadRecoveryTest.shouldTakeNoPairFromAPartitionThatIsBusyWithItsStart`: a slow partition never finished its
takeovers. The first guess was that orders were repeated before the partition had reported the last ones. Waiting for that report did not help. Charging the takeovers that
were ordered but not yet reported did.

## Draining

Closing a gateway's connections, however gently, loses the command that a client has just sent, which its resume then reports as `NOT_SEQUENCED`. Only the client
knows when it has nothing in flight. The gateway therefore sends `GatewayDraining`, and the client stops sending, collects its results and moves. A random delay of up to
5 s spreads the logins.

On real processes with 1,500 pairs and 300 sessions, one drain took 8 s. Draining and then stopping the zone, which had the leader, refused none of 110,113 commands. That
run also accepted the drain of a second zone, whose stop would have ended the journal's quorum. A draining zone now counts as absent.

## Would the other zones suffice?

The policy's utilization is a lower bound until a partition has been saturated: it counts only matching time. It would call six partitions at 70% survivable. The check
uses busy time instead, which is an upper bound, because a false warning costs less than a false assurance.

## Status of thousands of pairs

Sending only changed rows would not help, because a pair with one command a second changes in every second. The console and the metrics therefore get a page
of 512 pairs, and the pairs that need attention. The leader still reads each pair's state to find those, and the overview still lists each partition's pair identifiers.
With 1,500 pairs, the overview has 747 kB and a page 266 kB.

## What the simulation found

`ZoneFaultTest` fails a zone in each phase of a migration. These were the longest waits for a result when it was written, in simulated milliseconds, with the owner in the failed zone.

| Fault | Traders of the other zones, leader outside; inside | Traders of the zone |
|---|---|---|
| Kill | 7; 519 | 4 |
| Power loss, pause or full cut | 269; 518 | 293 to 521 |
| Cut from the other zones only, in one or both directions | 269; 1,630 | 2,675 to 5,918 |
| 20 to 60 ms slower | 267; 1,005 | Over 150 for as long as it lasted |

When a cut ended, a source that had sealed its epoch inside the zone also took the pair back from a working owner.

## A zone's return is still noticed

With 2,000 pairs, the simulated return of a zone keeps every second's p99 under 50 ms, but that test charges no CPU time. On real processes, `zone-loss-long-tail` at a scale
of 0.2 on a contended machine (one run) went from 25 ms to 713 and 778 ms in the two seconds after a paused zone continued. No pair was taken over. The zone's gateway started
1,564 gap recoveries at once, its feed had 258 gaps, 2,002 former owners caught up as standbys, and the scenario migrated the hot pair into the zone. None of these is
paced, and their shares were not measured.

## Leaders in a failing zone

| Fault | Before | Change | After, simulated |
|---|---|---|---|
| Nothing enters the leader's zone | It ordered takeovers of the healthy zone that it had missed first, and led for 1.5 s | Zones that are overdue together time out together, and the leader then resigns at once | It resigns after 130 ms. Each of the zone's 41 pairs has one takeover, within 700 ms. |
| The zone of a migration's target becomes slow | Its two slow partitions counted as a slowness of the whole cluster | Only a partition of another zone counts | The pair leaves after 250 ms |
| The zone of the leader and of a source becomes slow | From inside, every successor looked slower than the owner | The leader resigns if only its zone's results are late, and all of its pings to other zones take 20 ms | Still a p99 of 821 ms in the third second, because the operator's migration needed 2.3 s |
| The same | | A takeover replaces an operator's migration after 1.5 s, if the target is current | Under 50 ms from 2 s on |

Two coordinators that a cut divides, and that each hear a minority of the gateways, still resign in turn. Treating an early re-election as proof that the other side is no better
was not built: if the better side's leader had only paused, the worse side would then keep the pairs.

## Where a zone's recovery time goes

These are single runs of `zone-loss` and `zone-loss-long-tail` on a contended machine, from the nodes' logs.

| Part | Kill | Pause | Change |
|---|---|---|---|
| Until the last takeover is ordered, 60 pairs | 100 ms | 115 ms | |
| Until the last pair has an owner | 190 ms | 145 ms | |
| Until the slowest command has its result | 391 ms | 590 ms | The rest is the resumes of the zone's sessions |
| A read of missed reports at the paused feed | | 200 ms, by its setting | A read carries a ping. After 25 ms without it, reads use another feed. |
| A takeover that reads from the paused replica | | 100 to 140 ms, simulated | A reader leaves a replica with an overdue poll once another reports the next entry |
| Detection, 28 s after a zone's restart, 4,000 pairs | | 234 ms | The restarted partitions' pauses had probably raised the timeout. A zone's is now twice the longest pause, not four times. |
| The hot pair on a shared partition, until ZooKeeper had elected a leader | | 3.6 s, with seconds of 236 and 110 ms | A hot pair's standby prefers a spare of another zone |

A follower coordinator spends 80% of its Java time on load reports, mostly to update the averages of pairs that traded in the last half second. That was not changed.

With these changes, three runs of `zone-loss` on an otherwise idle machine gave the following, in ms. The earlier commit did not run beside them, so its published figures are no control.

| Steal time | Recovery after the kill | After the pause | Worst later second after the kill; the pause |
|---|---|---|---|
| 5% | 582 | 281 | 122; 184 |
| 8% | 627 | 375 | 446; 63 |
| 12% | 1,679 | 700 | 614; 112 |

The kill is now slower than the pause. It is the run's first fault, so the code of resumes and takeovers may not be compiled yet; that was not tested. The slow later seconds
are those in which the restarted processes warm up, and the generator's own lag was then up to 477 ms.

Running the warm-up's threads at the lowest priority did not help. In one run on a contended machine the worst of those seconds was 240 ms, the restarted shared partitions
completed 3 and 6 migrations instead of about 50, and the spares took 12 s to start. It was not kept.
