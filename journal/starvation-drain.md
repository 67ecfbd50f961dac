# Draining a partition whose host withholds its cores

## Problem

In three [runs on separate machines](venue.md#the-target-venue-runs), one partition lost half of its cores. It kept its pairs, and every session
that traded there waited for 0.1 to 1 s. It had no backlog, so the policy saw no overload. The verdict `SLOW` needs pauses of the whole process, each longer than the
run before it, but a host deschedules each virtual core separately.

`StarvationDrainTest` gives one of three partitions, with 30 pairs, alternating pauses and runs of exponential length with a mean of 20 ms. If only the
event loop paused, the partition still had pairs after 7 s in three of three seeds, and likewise if the whole process paused.

## Options

| Evidence | Result |
|---|---|
| The commit latency, compared with the other partitions' | Not built. It also depends on the journal groups that a partition uses, and an empty partition has none, so it cannot show a recovery. |
| The round trip of the coordinator's pings | Not built. A ping follows a heartbeat, so it arrives when the partition has just run. A busy coordinator lengthens it too. |
| **The time by which the partition's reports are overdue, by its own clock** | Chosen. It needs no new message, and an empty partition has it too. |

| Action | Result |
|---|---|
| Optional takeovers | Each needs a token, and the budget has two for each partition, which may own hundreds of pairs. |
| **A drain, for one token** | Chosen. It moves 8 pairs at a time, and the source keeps serving if a migration fails. |

A partition's own long rounds make its reports overdue too. I assumed that such a drain would be harmless, because it ends with the delay, but four cases of
`OverloadRecoveryTest` then exceeded their 20 moves. The busy time does not tell the two apart, since it includes the time without a core, and a guest kernel may charge
steal time to a thread's CPU time. Each partition therefore reports its machine's steal time from `/proc/stat`, and a drain starts only with that evidence.

The first version took its token at the priority of optional takeovers. If the whole process paused, those had already spent it, and 20 of the 30 pairs stayed.

## Result

In all four cases the partition is empty within 7 s, and the slowest command of the next 2 s takes under 15 simulated ms. No pair moves if all partitions are
starved, or if one is for a second. On separate machines, the version without the steal time drained a partition 4 s after it had lost two cores, and the p99 fell from 954 to 168 ms (one run).
