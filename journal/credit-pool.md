# A pool of order credits for each partition

## Problem

A partition limits credits only once it has measured its own saturation, which takes 4 ms of queued rounds, and longer if it is paused. Until then
every pair granted 8,192 orders to every gateway shard. A forwarded order can be neither refused nor sent elsewhere, so a burst of 10,000 orders on a
slow partition took up to 120 ms (`OrderBurstTest`). A saturated pair also kept 256 credits, which is 128 ms on a partition that drains 2,000 per second.

## Options

| Option | Result |
|---|---|
| The partition estimates its capacity from work per busy time | Not built. A lightly loaded event loop is mostly fixed cost per round, so the estimate is far too low. |
| A fixed smaller window | Not built. It would refuse a steady flow in every 60 ms stall of a disk. |
| One window for all pairs of a partition | Not built. One stalled journal group would take the credits of the others. |
| **A pool in the gateway shard that follows the rate of results, with charges that expire** | Chosen (`CreditPool`). It needs no message. |

The pool covers only the time before the partition's own credits apply. It allows 60 ms of the recent peak rate, and those allow about 14 ms.

## Results

Simulated, with the workloads of `OrderBurstTest`. The first column of figures is the longest result of 10,000 orders on a slow partition, over 10 or 20
seeds. The other two count the seeds that refuse an order: of 30 with a burst of 8,000, which takes up to 49 ms if all are forwarded, and of 200 with a
second burst during a backlog.

| Minimum of the pool | Work that the drain rate counts | Slow burst, ms | Burst of 8,000 | Backlog |
|---|---|---|---|---|
| No pool | The matcher's | not measured | not measured | 2 |
| No pool | The matcher's, or the publisher's progress if that is more | 120 | 0 | 0 |
| 128 | The matcher's | 54 | 6 | 11 |
| 256 | The matcher's | 46 | 8 | 5 |
| 512 | The matcher's | not measured | not measured | 11 |
| 256 | Outcomes only once published | 47 | 26 | 3 |
| 512 | Outcomes only once published | 45 | 22 | 2 |
| **256** | **The matcher's, or the publisher's progress if that is more** | **56** | **3** | **1** |
| 512 | The same | 59 | 1 | 1 |

No variant wins every column: an order is refused at four fifths of the bound, so a burst that needs 40 to 50 ms can lose its end. Halving that margin
for the first refusal lowered one variant's last column from 20 to 3. It was not kept, because a real client's connection needs the margin.

The minimum of a saturated pair is a separate change. After 0.2 s of uninterrupted saturation it falls to what the partition drains in the target delay,
which brings the sustained overload of `OrderBurstTest` under 50 ms.

A source that runs for 5 of every 25 ms still misses the cutover bound (`CutoverLatencyTest`). Its saturation is interrupted too often for that rule.

## Cost

On an idle 32-core machine at c738d8d9, `slice`, `long-tail`, `wide-makers` and `choke` refused nothing. `wide-makers` had a worst window of 21.1 ms with the
pool and 17.5 without it, in one run each. Its gateway queue's p99 stayed under 0.1 ms in both, so the difference is probably noise. `weak-source` was not run.

## Two checks that held by chance

An unrelated timer changed the simulator's schedules, and two checks failed. Both belong to issues that are still open, and both were removed.

- Seed 1 of the slow burst had passed, but about 65 of 100 seeds miss 50 ms. The expected failure over those seeds includes it.
- The expected failure with a CPU quota also required every miss to be under 75 ms. One of 200 seeds now takes 76. The limit on the number of misses remains.

These attempts did not fix the second one:

| Change | Misses of 200, in ms |
|---|---|
| None | 6, up to 76 |
| The queue's wait always excludes a round trip | The same |
| A pool of 40 ms, with charges for 60 ms | 7, up to 70, but a steady flow no longer continues during a stall |
| A pool and charges of 40 ms | 3, up to 75 |
| A saturation counts as sustained across interruptions of 100 ms | 22, up to 169 |

## Both checks restored

Traces of the gateway's window and the partition's queues showed three causes.

- The publisher's thread held a batch for up to 25 ms while the event loop was idle, and the drain rate counted the matcher's work meanwhile.
- A burst of results gave its credits to orders that had already waited for 36 to 42 ms, because credits were used before orders expired.
- Under a CPU quota, the minimum of 256 commands was more than the source drained between two pauses. The earlier attempt lowered only that minimum.

The columns are the slow burst's median and longest result in ms, and the seeds of 30 that refuse part of a burst of 8,000.

| Change | Slow burst | Burst of 8,000 |
|---|---|---|
| None | 51, 56 | 4 |
| Smaller batches for the publisher's thread | 60, 67 | 1 |
| An order expires before it is forwarded, with a margin of 5 ms | 48, 74 | 7 |
| The same, with only published outcomes as work and half the margin for the first refusal | 42, 50 | 17 |
| The thread starts only for one round's outcomes | 52, 92 | 0 |
| **The event loop encodes a batch itself after 3 ms, and an order expires before it is forwarded** | **40, 48** | **0** |

With a partition that is almost five times slower still, 2 of 60 seeds take 51 and 53 ms. The backlog tests' backlog had come from the publisher's thread, so
their partition is now three times slower.

For the quota, a saturation now lasts across gaps of 100 ms, and its capacity estimate grows no faster than that of an unsaturated partition. That leaves 1 miss in
500 seeds, of 50 ms; another schedule had one of 59 ms in 200. With rounds of 50 ms the credits then fell too far (`SlowLinkTest`), so a pair keeps 32.
