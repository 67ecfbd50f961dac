# Failure detection in the coordinator

## Problem

The goals are recovery in 250 ms after an owner is killed and in 750 ms after it is paused. A false suspicion is safe,
but it costs a takeover, and for a large pair without a standby that is seconds. Many JVMs share one machine, so
heartbeats are late for reasons other than failure, and the coordinator itself can be the one that is paused or cut off.

## Options

| Option | Result |
|---|---|
| An ephemeral ZooKeeper node per partition | Not built. A kill would be seen only after the session timeout. With a 1.5 s session, the leader's own failover measures 1.2 to 1.3 s, five times the goal. |
| Heartbeats to the leader only | Not built. A new leader would have to wait for every partition before it could tell a dead owner from an unheard one. |
| Connection loss and heartbeats, to all three coordinators | Chosen. Idle cluster, 3 runs: 37, 37 and 43 ms after SIGKILL; 413, 414 and 421 ms after SIGSTOP. |

## What each refinement gains

Each was removed by itself, and `FailoverTest` was run on the simulated runtime.

| Removed | Effect |
|---|---|
| The timeout that follows recent gaps (fixed 400 ms instead) | A partition that stalls for 250, 450, 700, 300 and 900 ms loses its pairs. With it, no takeover. The cost: for some tens of seconds after such gaps, a real pause takes up to 1.5 s to detect. A first stall of over 400 ms on a calm cluster still causes a takeover. |
| The grace period after hearing no partition | False takeovers in 2 of 4 cuts of the leader (0.3 to 8 s), in which one partition reconnects 200 ms after the others. |
| Comparing an owner's commit stall with the other partitions of its journal group | A group whose disks stall for 5 s causes takeovers, none of which could help. |

All timeouts use a clock that advances by at most 100 ms between two readings, so the coordinator's own pause counts
against nobody.

## A split that includes ZooKeeper's leader

The independent check saw a stall of 6.5 s, with a new leader after 6.1 s; the floor is 3 s. To find the parts, ZooKeeper's
leader, the leading coordinator and an owner were stopped with SIGSTOP at once, on an idle cluster, 3 times per version.

| Step | Ends after |
|---|---|
| ZooKeeper's followers give their leader up (`syncLimit`, 20 ticks of 100 ms) | 2.0 s |
| They elect another | 2.2 to 2.4 s |
| The old leader's session, whose 1.5 s start again, expires, and another coordinator leads | 3.8 to 3.9 s |
| The pairs have an owner | 3.8 to 4.0 s |

The other 2.2 s of the independent check were not reproduced. In 2 of the 3 runs a surviving coordinator also lost its
session while it reconnected, and had to join the election again, which may take longer on a real network.

| Option | Result |
|---|---|
| A `syncLimit` of 0.5 s | Not built. The sum would be 2.4 s plus the takeover, without the unexplained part. A stall of 0.5 s in ZooKeeper would start an election, and an external ensemble would not gain. |
| A shorter session | Not built. A reconnection to ZooKeeper would more often depose a working leader. |
| Any coordinator that hears no leader orders takeovers | Not built. One that is cut off from the leader and from an owner would replace a working owner. |
| The first of a majority of coordinators that hear no leader orders them | Chosen. The pairs had an owner after 1.71, 1.74 and 1.66 s. |

The acting leader waits for the session timeout, and uses the leader's failure detector. It therefore orders only what a new
leader could have ordered at that time with a working ZooKeeper. Takeovers now also continue without a ZooKeeper quorum.

A review found that the first coordinator was chosen even if it heard no partition. It could order nothing, and the others
deferred to it for as long as the cut lasted. Such a coordinator now reports `ISOLATED`: it counts toward the majority, but is
not chosen. `shouldChooseTheNextCoordinatorWhenTheActingLeaderHearsNoPartition` fails without that.

The independent check then split the leader, ZooKeeper and two partitions from the other coordinators and partitions, with
the journal reachable from both sides. The leader and the acting leader took every pair from each other about 8 times per
second, until the split ended.

| Option | Result |
|---|---|
| Partitions report whether they hear a leader | Not built. Those on the acting leader's side hear none. |
| Never take over a pair that a running partition has lost | Not built. The pair would have no owner if the other side then failed. |
| Wait from the second such loss, 3 s and doubling | In the coordinator's simulated test, one pair has 12 takeovers in 60 s instead of 447. But when the leader's partitions lost power 26 s into a real split, trading stalled for the remaining 22 s of the delay. |
| **The same with a constant 1.5 s** | At most 84 takeovers in that test, whose limit was raised from 12 for this design; it now also requires an owner within 3 s of such a failure after 26 and 120 s. Traders hardly notice a takeover between two running partitions: at 8 per second, no session waited 1 s. |

## Stored state

ZooKeeper holds intent, never ownership: the highest reported epoch wins. Three things that look like coordinator state
are deliberately not trusted to it, because it may be restored from an old copy:

- The trading status lives only in the journal. A stored desired status would reopen a halted pair after a restore.
- The catalog is recovered from the nodes: a node answers an older catalog with its own.
- Catalog versions, migration identifiers and session identifiers have a lower bound from the wall clock.

`MigratePair` does not wait for its ZooKeeper write, so a slow fsync there cannot delay a move. If the leader dies in
between, the history shows the trigger `unknown`.

## What failed

- The first design gave each member one connection. A gateway has one per shard, so only one shard would have received
  revocations. The catalog is now tracked per connection.
- The admin server first read one request at a time with Netty's `FlowControlHandler` behind the HTTP aggregator and
  automatic reads off. Requests hung. It now reads freely and closes a connection that pipelines.

## One detector, and timeouts of tens of milliseconds

Ten detectors each counted ticks or kept timestamps, and none noticed a slow owner. A kill waited 135 to 180 ms for the kernel
to close the sockets, and a pause 400 ms. The acting leader's delay above became unnecessary with the relayed heartbeat
(partial-cuts.md), and is removed.

| Option | Result |
|---|---|
| Heartbeats every 5 or 10 ms | Not built. At 43 partitions that is 13,000 or more messages per second, and it shows nothing about results. |
| Gateways ping every partition every few milliseconds | Not built. A gateway machine has only about 200 writes per second for each partition. |
| A partition measures its own CPU time | Not built. It would miss a slow network, and a stopped process reports nothing. |
| **A gateway pings only while a command is overdue, and reports a status** | Chosen. `ReachabilityMatrix` turns the statuses into a verdict. |

The figures are from single runs on one 32-core machine, in ms. "Before" is from the acceptance notes and standby-placement.md.

| Fault, under the load of `slice` | Before | After |
|---|---|---|
| The hot pair's owner is killed: recovery | 120 | 35; 60 after the changes below |
| It is paused | 411 | 36; 55 after them |
| A shared partition is killed | 231 to 340 | 41 |
| The hot pair's owner gets a tenth of the time: worst window | infinite | 67 |
| `slow-owner` itself, with 22% steal time | infinite | 166 |
| A journal replica gets a tenth of the time; is paused: recovery | | 9; 17 |

With the leader killed and an owner paused together, recovery in `crash` took 1,332 and 1,521 ms, because the acting leader
waited for ZooKeeper's session timeout. It now waits 350 ms if the gateways get no response from some partition, which gave
442 ms. The longest recovery of that run, at a tenth of the scale on 8 cores, was 656 ms apart from gateway faults.

### What failed

| First version | Fault | Change |
|---|---|---|
| A ping's wait was compared with a timeout alone | Slow gateways blamed the owner | A second partition is pinged at the same time, and the gateway's own timer delay counts too |
| Slow meant a ping time of a quarter of the result delay | An order takes about four rounds, so a slow owner was at the threshold | 5 ms, and 4 times the reference |
| The age of the oldest command was sampled | It drops at each batch, which restarted the confirmation | Its recent peak |
| A pair returned to a home that was slow or had just stalled | The simulation found endless takeovers | A verdict restarts the partition's ready time, and slowness excludes it for a doubling time |
| A partition that heard no ping counted as cut off | 51 needless takeovers in one contended run, and 52 at a start | Only if the coordinator hears no gateway either |
| Any unanswered ping counted | Dozens of takeovers in the first 2 s of the venue | A command must be waiting, new connections get the grace period, and the timeout starts at 100 ms |
| A leader took over from owners that only it could not hear | In `partial-cuts` it ordered all 40 pairs to one partition | It waits while the gateways get results, and resigns if it misses most partitions |

On a machine that other work overloaded, `venue-local` still had false suspicions of one partition after another, each stall
being longer than the learned timeout. Stalls of two partitions that end by themselves now suspend the short timeout for 15 s.
That was tested only in simulated time.

### A false takeover at startup

In 3 of 12 starts, a healthy partition was `CUT_OFF_FROM_GATEWAYS` for about 20 ms and lost its pairs. In the one log examined,
the gateways were still warming up, so no partition had received a ping. The last partition to start was in its grace period and
counted as reachable, which let the verdict on the others be confirmed. The first one to receive a ping then took the pairs over.

A partition in its grace period is no longer a reference for the others. Also, a partition's own report is now ignored from a
gateway's first heartbeat, instead of from its first report. A longer confirmation was not built: it would depend on the
warm-up's duration. `GatewayStartupTest` reproduces both cases in simulated time; the real starts were not repeated.

### The cost of false suspicions

`steady` ran for 60 s on one 8-core machine, with 12 busy loops for 2 s of every 10. Runs alternated between the defaults and
no standbys with the policy off, which disables both short rules. They precede the fifth and sixth change above.

| Settings | Worst window of each run, ms | Median | Pairs taken over |
|---|---|---|---|
| Defaults | 1,360, 1,499, 700, 913, 1,384 | 1,360 | 48, 25, 13, 50, 10 |
| Disabled | 766, 1,516, 729, 1,098, 1,696 | 1,098 | 51, 0, 0, 0, 0 |

The defaults were better in four of the five pairs of runs and have the worse median, so any cost is below this noise.

The whole 30 minutes ran once with the defaults, on a machine that turned out to have 19% steal time, and before the gateway's
timer delay counted. It had two false suspicions after the warm-up, of 10 pairs each. The seconds around them had a p99 of at
most 211 and 93 ms; the worst window, 1,245 ms, had no takeover. A run without standbys had a worst window of 118 ms, but on a
machine with 2% steal time, so the two cannot be compared.
