# Deciding when to move a pair

## Problem

One set of defaults must move a pair that goes from 3,000/s to 200,000/s on an unsaturated partition, and one that
reaches only 20,000/s on a small machine. It must start within 250 ms of the threshold. It must not spend the spare on a
microburst, on a preload of 2,000,000 orders, or on a pair that is simply popular.

## Options

The first four were rejected by reasoning about those cases, not by measurement.

| Signal | Why not |
|---|---|
| Utilization alone | A partition that batches is busy long before it is saturated, and a 200,000/s surge need not saturate it. |
| One absolute rate | 20,000/s is a surge on a small machine and normal for the most popular pair on a large one. |
| A multiple of the other pairs' median | Under Zipf popularity the top pair is hot forever and keeps the spare. |
| A multiple of the pair's own moving average | A preload inflates the average, and the start of trading looks like a surge from zero. |
| A multiple of the pair's own median, clamped, or overload | Chosen. Intervals of bulk load and of an idle market do not enter the median. |

Two parts were varied by themselves in `SurgeDetectorTest`:

| Variant | Result |
|---|---|
| Confirmation of 170 ms | A step is hot after 175 ms. 100 bursts of 125 ms at 400,000/s, on a 50% duty cycle, are ignored. |
| Confirmation of 100 ms | The same bursts make the pair hot. |
| No bulk-load test | A preload at 500,000/s is taken for a surge. |

Confirmation counts raw 25 ms reports. A moving average was rejected because its tail turns a short, tall burst into a
long one: with a 100 ms time constant, 25 ms at 400,000/s would stay above 12,000/s for about 250 ms.

In one `slice` run on a loaded 32-core machine, the threshold was 12,163/s and the migration started 200 ms after the
pair passed it, at about 20,000/s of a ramp to 200,000/s. No other pair moved and no takeover occurred.

## What failed

Utilization was first the thread's busy fraction. In `slice`, on a heavily loaded machine, the source was 93% busy at
47,000 commands/s with a queue delay of 0.2 ms, because each command had its own small batch. Every trading partition
would have looked too full for a standby or a moved pair. Utilization is now estimated from matching time and rate, and
equals the busy fraction only during an overload.

With three hot pairs and two spares, two pairs landed on one spare. The source had reported `COMPLETED`, the target had
not yet reported `OWNER`, and for those milliseconds the spare looked empty. A pair between two owners now counts as
arriving at the next one. `AutomaticMigrationTest.shouldGiveAWaitingHotPairASpareThatJoins` covers it.

A coordinator that starts during a surge learns the surge's rate as the baseline, and would send the pair home. The
leader therefore stores each hot pair's baseline.

## Not measured

The `overload` rule and the move to a shared partition have run only against modelled load, not in the `choke` and
`correlated` scenarios. The overload limits, the factor 2 on matching time and the assumed capacity are first
estimates.
