# Leaving a slow member

## Problem

On shared hosts about one machine in twenty is slow for many seconds, and sets the p99 ([full-size.md](full-size.md)). One run of `slow-machines` on 0.5.0, on a
contended machine, showed what the coordinator did about it:

| Stage | 0.5.0 |
|---|---|
| A partition with 40% of a CPU and 67 pairs | The verdict `SLOW` began and ended over 30 times in 5 s, because it needed two pauses in a row and the gateways' `LATE` at the same instant. 18 pairs left after 0.6 s, which spent the budget, 41 after 2.3 s, and the last after 4.8 s. |
| The hot pair's owner with 40% | One takeover, after 57 ms. |
| Pauses of 250 and 100 ms | No takeover. The slow partitions' pauses had raised the one pause timeout of all partitions. |

Every trading pair had a loaded standby, so no copy was needed. Four mechanisms judged slowness, each in its own way: the probe's count of pauses, the rule for
shared slowness, `StarvationDrain` and the doubling suspicion of a partition.

## The measure

| Evidence | Result |
|---|---|
| The gateways' delay alone | Not built. It includes the partition's load and its journal group, and an empty partition has none. |
| Continuous probes by the coordinators | Not built: 30,000 round trips a second for 100 machines. A coordinator behind a lossy link would also see every member as slow. |
| **The member's own stalls, from a thread that does nothing else, and its machine's steal time** | Chosen. It does not depend on the load or the network, applies to every role, and shows the recovery of an idle member. The member averages them, so a delayed report distorts nothing. |

The stalls are compared with the peak of the median peer. They decide whether a member receives work. It loses work only once most gateways have also waited
longer for it, because steal time may hit only cores that it does not use. Probes remain for the two things that a member cannot report: a stall that has not ended, and a slow link.

The probe thread wakes 125 times a second, and 1,000 times while it is often late. On a machine with five runnable threads per core, it used 2% of a core.

## Reaction times

All figures are simulated, with five partitions of 20 trading pairs each, and two seeds. "Recorded" is `BECOMES_SLOW`, whose stalls rise to 9% in its fourth second and to 24
to 39% afterwards, beside four `NOISY` machines. The p99 is of its fifth second; it is 3 to 4 ms before the stalls.

| Rule | Quota of 40%: until the last pair has left, ms | Recorded: the same, from the trace's start | Recorded: p99, ms | Needless evacuations |
|---|---|---|---|---|
| No move | | | 10, and up to 19 later | 0 |
| Window of 1 s only | 202, 222 | 4,340, 4,380 | 8, 9 | None seen |
| Window of 100 ms, or of 1 s | 62, 78 | 3,860, 3,860 | 3, 3 | One in each of two tests with equal random stalls of 7 and 23% |
| **100 ms, confirmed by 5 points in the window of 1 s; or 1 s** | 98, 120 | 4,020, 4,020 | 3, 4 | None in those tests |

No rule moved a pair among five `NOISY` machines, or with equal random stalls of 5 and 14% in 8 s. The chosen rule evacuates `INTERMITTENT`, with 3 to 18% in bursts,
after 2.4 s, and its later p99 falls from 4 to 8 ms to 3.

## Handoff or takeover

In the simulator, 20 simultaneous handoffs from a source with 40% of a CPU took 3 to 10 ms each. Each step waits for a stall of the source, though, so a partition that stalls
for two thirds of the time still loses its pairs by takeovers, as [evacuation.md](evacuation.md) found. Either way, one token pays for all pairs and their returns. That entry rejected this,
because one false verdict would move a thousand pairs. Only pairs that have traded in the last half second move, which bounds the cost by the partition's activity.

Real processes disagreed. With 200 pairs and 30,000 commands/s, on a machine with two to three runnable threads per core, 40 handoffs from a source with 40% of a CPU ended after 0.4 to 1.2 s,
while 40 takeovers from a paused one took 80 ms. I suspect the connection that each handoff opens. A handoff that has taken 80 ms therefore makes its source count as starved. One connection for
all handoffs between two partitions would be the remedy; it was not built.

That run also returned a paused partition's pairs 2 ms after the pause. Its probe thread had answered before its event loop, so no heartbeat arrived during the verdict, and the partition counted as ready throughout.
And it evacuated one partition that had no fault, when the machine's scheduler stalled its probe thread for 70% of the time.

## The whole scenario

A simulation with the members, zones and faults of `slow-machines`, but 60 pairs and a small hot book, had a p99 of 2 ms. The first second of the slow partition had 5 ms, that of the
slow owner 6, and the two pauses 21 and 24. All other seconds had at most 3, those of the slow journal replica and of the returns included. One real run with lower rates, on a machine with four to five
runnable threads per core, moved no pair for a fault: every member was stalled for about half of the time. The real scenario has not run on an idle machine yet.

## What failed

- **The mean age of the gateway's oldest command** as the observed delay. Its 4 ms ticks see half of a wait, and few waits of a quiet partition. It confirmed a quota after 0.3 to 1.6 s,
  and with a lower floor it confirmed steal time that delayed nothing. The peak of the last 100 ms needs one or two reports.
- **A threshold on the ratio of stalled to running time,** four times the peers'. On a machine with five runnable threads per core, every partition was stalled for 40 to 60% and reached 87% in bursts,
  so partitions were evacuated in turn. With three times the peers' fraction, the short window finds nothing once they reach a third.
- **The lateness of a timer as the stall.** A tick of 8 ms hides the start of the first one, so a starved owner was found one pause later, and `EvacuationTest` had 45 ms against its bound of 40. Half a tick is added.

## A coordinator in a lossy zone

With 40% packet loss, 0.5.0's coordinator resigned correctly, but as the acting leader it took three pairs into its own zone in 1 of 10 real faults. In the simulator, pauses of its own
zone's partition reproduced nothing, which was my first guess. Rounds of 130 ms on the healthy owners did, in 4 of 5 seeds: the other coordinators then report real gaps, which explain the
lossy one's away. A coordinator that has missed most zones now needs a node outside its zone that has lost the owner too.

| Rule | Seeds with an order, of 5, at 40% loss without ZooKeeper | At 30% with it |
|---|---|---|
| 0.5.0's | 4 | 3 |
| A witness reports the owner as unreachable | 1: the report that ended the gap was delayed | 3 |
| **Its heartbeat 150 ms later still does, and late probes count for nothing meanwhile** | 0 | 2 |

Both remaining orders came in the first 350 ms of the loss, when a long round and a lost probe looked like a pause. On real processes, 11 faults caused no order; with 0.5.0's rate of 1 in 10, that alone proves little.

## Not done

- Demand still includes the retries of refused orders. A gateway would have to remember the refused orders' identifiers.
- `CommitStalls`, `ZoneSilences`, `CoordinatorReports` and `LeaderIsolation` still decide beside the two matrices of the package `health`.
