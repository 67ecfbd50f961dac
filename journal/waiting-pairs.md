# Thousands of pairs that wait at once

## Problem

With 4,000 pairs, the `zones` profile of `promise-check` (seed 9111) reported a scan that stalled for 11 s, and sessions that waited for over 10 s.
I first suspected the gateways' resubscriptions and the feeds' comparisons, and then the size of the journal reads. The logs showed something else. Takeovers of
single small pairs took 4 to 6 s and then ended together, and migrations to the partition with the most pairs took over 1 s without any fault.

Temporary counters in that partition, which had about 2,700 active pairs, gave these values for half a second:

| | Rounds | Visits of pairs | Turns of the matcher | Pairs in its queue |
|---|---|---|---|---|
| Normally | 1,600 | 2,000 | 1,100 | 0 |
| During a stall | 20 | 54,000 | 400 to 500 | 2,600 |

A revocation, a disabled account, a request for all pairs, a lost gateway and a zone's takeover each give every pair one entry. Every round visited each pair
that waited for the matcher, which took 25 ms. The matcher stopped after 128 turns, and was started again about five rounds later. The time to
drain n pairs was therefore quadratic in n. The matcher's order is round robin, so each step of a scan, a probe or a takeover waited for the whole queue.

A visit costs about 10 µs, and an entry needs about four. The limit is thus near 25,000 pairs a second, and the partition did under 1,000.

## Changes

| Change | Reason |
|---|---|
| A pair that waits for the matcher, for a takeover's commit or for the start of an access scan is visited only at its next event | Rounds stay short. `PartitionAdmission` counts the waiting pairs, which was the only purpose of those visits. |
| The matcher's lead is bounded by work, with up to 1,024 results | The same memory and time as before for full slices |

They were measured only together, in one run on a contended machine. The partition then did up to 11,600 turns in half a second. The longest wait of a session, apart from
the journal outage below, was 3.6 s during the first two faults, against 6.4 s before. A run of `long-tail` that once left 462,253 commands unresolved
probably had the same cause, but its logs were not kept. One run with two pauses and a kill, on 12 cores of a contended machine, now left none.

## Other causes in the same run

| Observation | Cause | Change |
|---|---|---|
| When an outgoing cut of the leader's zone ended, 3,995 pairs left a working owner | The leader had resigned, but its ZooKeeper client reported that 5 s later. Meanwhile it kept its takeover orders from expiring. | A resignation ends the term at once |
| After a journal outage, a new leader took 482 pairs from an owner whose "commits stalled for 13 s" | Only leaders recorded when a group had no quorum | Every coordinator records it. In `ManyPairsFailoverTest`, 200 takeovers became at most 20. |
| No commit for 13 s when a replica restarted during a cut | The [restart mark](restart-mark.md) needs a closed connection or 30 s of silence | None |

## Result

Seed 9111 ran once before and once after all changes, without the final recording from emptied feeds. Neither had a violation, so the stalled scan itself was not reproduced.

| Longest wait of a session, s | Before, 10 faults | After, 14 faults |
|---|---|---|
| Around a journal outage of about 13 s | 27.2 | 14.7, 15.2 |
| Any other | 8.6 | 3.8 |
