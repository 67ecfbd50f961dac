# One admission window

This replaces `DrainRate` of [admission](admission.md), and the [credit pool](credit-pool.md).

## Problem

On separate machines, 0.5.0 refused 0.3 to 0.9% of the commands at a third of its capacity. `DrainRate` took consecutive rounds of over 2 ms for saturation, and the
throughput for the capacity. Credits were that throughput times a frozen duration, so they fell to the minimum once a result took longer. `LongRoundCreditTest` had
16,202 of 28,800 orders refused. Two earlier prototypes, a higher threshold and a longer duration, both lengthened a real overload's queue.

Three roles estimated one partition's capacity, and none of them saw a saturated journal group.

## Design

- **A pause or a slower hop adds a backlog once; an overload keeps adding.** The owner keeps a usual rate, and the deficit by which the served work trails it. The deficit is
  at most the work that waits, and whatever exceeds those bounds corrects the usual rate. An overload starts when the demand exceeds the window plus that deficit.
- **The capacity is the rate during a delay,** without the pause that started it. A second pause counts only if the queue from before it has not drained.
- **A queue in the event loop or the journal cannot be seen directly.** `WindowScale` therefore tries adjacent sizes, and keeps the larger one only if it serves clearly more.
- **One window for each journal group.** Overloaded groups get an equal part for 6 ms of the duration, so that a shared bottleneck tends toward equal shares.
- **Credits start at 256 and follow the pair's results** in powers of two. That replaces the gateways' pool without a new message, so 0.5.0 interoperates unchanged.

## What failed

Each row is the mean of seeds 1 to 4 of `AdmissionRegime`, and adds to the row above it. Times are in ms.

| Step | Gain | Cost or defect |
|---|---|---|
| Tolerate the delay of the first late result. Raise the base delay if every result misses the window's duration | `LONG_ROUNDS` and `PAUSES` refuse 0, from 14,402 and 14,148 | `LOOP_OVERLOAD` p99 80, from 61. The drain of the first backlog raised the base delay, so `JOURNAL_OVERLOAD` kept a p50 of 81 |
| A delay continues while the demand is high; faster averages | `JOURNAL_OVERLOAD` p50 39; `CPU_QUOTA_OVERLOAD` p99 62, from 86 | `PAUSES` refuses 661. **Wrong guess:** that the owner's delays show its own pause. The commands wait in the socket, before any timestamp |
| Tolerate the deficit instead | Both refuse 0 again; `LOOP_OVERLOAD` p99 61 | |
| A result is late after 6 ms instead of 12 | `LOOP_OVERLOAD` p99 36 | `STEAL_TIME` refuses 4,061: one false overload lasted, because some results always met the duration |
| Compare the throughput of two sizes instead of the delays | `STEAL_TIME` refuses 0. `LONG_ROUND_OVERLOAD` serves 30 of 40, from 22 | Its p99 rises from 88 to 165, and that of `LOOP_OVERLOAD` to 44 |
| A step must gain 30% above 40 ms. A single pause is no part of the capacity | That p99 is 138; `PAUSE_NEAR_CAPACITY` refuses 0, from 50 | |

Rejected by argument: a minimum filter with a periodic drain, as in BBR, needs two round trips of 41 ms to learn a longer base delay, and gateways refuse after 50. A regression of delay on
the work in flight finds a slope below the capacity too, by Little's law. Refusals by the owner, as in CoDel, need a new message and cost the overloaded thread.
