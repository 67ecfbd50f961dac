# Deadlines as part of the log

## Problem

A timer beside the log decided when a grace period or a `cancel_all_after` ended. It knew only the applied state and the wall clock. Orders traded seconds after their deadline in a journal stall, a pause or
after a migration, and others were cancelled a minute early. The options below were compared by argument.

## Where a deadline expires

Under matching rules 5, the deadlines up to an entry's timestamp expire before the entry has any effect. No race with a timer remains. Duplicates expire nothing, so an entry with outcomes still has a head.
The expiry is sliced like any other work. The feed reads the cancelled orders before the entry goes on, because its search assumes that a cancellation covers a session's newest orders.

## Which time

| Option | Result |
|---|---|
| A second time in each entry | An entry has 3 spare bytes, and every codec and stored journal has its length. |
| Timestamps that follow only the monotonic clock | A clock that was wrong at the start would date every later trade. |
| **Wall clock timestamps, and an entry for each step** | Chosen. A `SESSION_TIMEOUT` carries the step, which shifts every deadline. A pair stores only the steps' sum, and correct clocks cause no entry. |

An owner derives its timestamps from the monotonic clock, and steps when the wall clock differs by over 1 ms. A seal drops the waiting entries, so it also undoes their steps.

## The time between two owners

Counting only from the arrival of the last entry is never early. But with correct clocks it would let orders trade late whenever a target pauses, or a successor loads a checkpoint. So the wall clock decides, unless a
monotonic bound contradicts it. The arrival of the last entry is a lower bound. A migration also has an upper one, because the source seals only after the target has reported the sequence of its last probe.

A takeover gets both bounds through the journal replicas. The time at which a replica stored the last entry would not do: the entry may have waited in a stall, and orders would then trade late with correct clocks.
Sound bounds need round trips, and each partition already sends each replica a commit probe every 100 ms. The probes now bound the replica's monotonic clock against the partition's. An append carries the bounds of
the owner's entry clock against the replica's clock, a grant returns them, and the successor adds its own. A stall delays the entry but does not widen the bounds, and a step travels with the entry that records it.

The successor takes the time within the bounds that is nearest to its wall clock. So its error exceeds neither the skew nor the width of the bounds. The lower bound alone would never be early, but on a slow link
it would make a skew of 1 ms into a lateness of the whole transit time.

A replica cannot store the bounds, because a monotonic clock does not survive a restart. A running owner repeats them to a restarted replica. If no replica of the takeover's quorum has them, the wall clock decides.
That can cancel early, which is the safer error: not counting the outage would let every expired order trade after a restart.

## Before the finalization

Rules 4 expire only with a `SESSION_TIMEOUT`. The sequencer puts one before other entries, at most every 10 ms, while a deadline has passed or an entry that may set one has waited for 10 ms.
Deadlines of two clocks cannot be told apart in that state, so only the earlier remedy for a slower clock remains.

## The order of the deadlines

A `TreeSet` took 100 bytes of uncharged heap for each deadline. A binary heap now lives in 8 spare bytes of the records, and takes no memory. Snapshots zero those bytes and the loader rebuilds them. So
release 0.4.0 still reads and writes the same bytes, and the fix needs no finalization.

## Checking the deadlines

The reference matcher agrees with any log, so it cannot see a wrong timestamp, period or acceptance flag in an entry. `DeadlineCheck` and promise-check's `elapsed_time_check.py` therefore read no timestamp. They bound each entry's
time by what the harness observed, and report only what is wrong for every time within the bounds.

| Old behavior | Early `cancel_all_after` | Early grace period | Trade after `cancel_all_after` | Trade after a grace period |
|---|---|---|---|---|
| Release 0.4.0, one run of the profile `deadlines`: orders or fills | 35 | 44 | 30 | 1 |
| Feature level 2, 200 simulated seeds: first violation of each | 7 | 55 | 1 | 3 |

"Early" includes a late expiry that cancels an order placed after the deadline. Defects in the matcher made poor mutations, because the replay reported them first. The mutations therefore change the entries.
The first version reported 2 of 3,000 seeds falsely: it applied a new owner's permitted error backward, to an order from before the period.
