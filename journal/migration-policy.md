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

In the first `choke` run, three of the nine steady pairs passed the maximum threshold of 100,000/s while a backlog drained,
and moved. That maximum now applies only to a pair with at least half of its partition's commands.

In the first `correlated` run, two small surges were confirmed first and took both spares, so ranking by harm had no
effect. Two further pairs moved because the source still counted as overloaded after a planned move had relieved it, and
two cool pairs went to another partition because their home was briefly unsuitable.

## Comparison

`MarketEventTest` runs the real coordinator against modelled partitions of 1,000,000 commands/s: three shared, two spares,
nine pairs. In each event four pairs ramp to between 30,000/s and 850,000/s for 8 s. A migration takes 200 ms and costs
nothing in this model. Figures are means per event, over 10 seeds of 6 events.

| Policy | Migrations | Seconds of calm pairs on a partition over half full | Commands above capacity |
|---|---|---|---|
| Overload only, without a rate threshold | 1.2 | 13.4 | 89,817 |
| One threshold of 100,000/s | 3.5 | 4.3 | 4,312 |
| Baseline threshold, the first pair keeps its spare | 3.6 | 6.2 | 1,623 |
| With displacement, and 10 s before any further move | 4.2 | 4.9 | 19,905 |
| **With displacement, and 1 s before leaving an overload** | 4.2 | 4.9 | 3,525 |
| The same with a cool-down of 1 s | 5.1 | 3.4 | 0 |

Displacement alone made overload worse: a move decided during a ramp can put two large pairs together, and neither could
move again. The fixed threshold does about as well here, because the small surges that it ignores are harmless in the
model, but it misses the 20,000/s surge of a small machine. The short cool-down is best in a model where moves are free.
It was not chosen because the pair in `flapping`, calm for 1 to 3 s at a time, would be free to return between surges.

On real processes, noise in the load estimate let a pair at 126,000/s displace one at 93,000/s. Displacement therefore
also requires twice the rate. That condition was added after this table was measured.

## Calibration

Per-second means of load reports, on a 32-core machine with a load average of 20 to 65 from other work:

| Partition | Commands/s | Thread busy | Time spent matching |
|---|---|---|---|
| One large book, light | 240,000 | 76 to 88% | 15 to 21% |
| One large book, moderate | 600,000 | 90% | 26% |
| One large book, saturated | 580,000 to 1,310,000 | 92 to 100% | 41 to 49% |
| Ten pairs, saturated | 600,000 to 700,000 | 89 to 100% | 40 to 44% |

The saturated rate varied twofold with the machine's other load, while the share of matching stayed near 45%. Utilization
is therefore that share divided by 0.45. A second term, for cheap commands, divided the rate by an assumed capacity: first
1,000,000/s, then 2,200,000/s, about twice the measured figure. Any such constant is wrong on another machine or after a
faster matcher. The term is gone: each partition's share at saturation is now measured during its overloads, and 0.45 is
only the initial value. Measuring an overhead per command instead was written and dropped: a saturation by a few sweeps
would teach it tens of microseconds, and its initial value depends on the machine's speed, which a ratio does not.

## More hot pairs than spares

`correlated` missed three floors. The coordinator's log of seed 772201729 showed one cause for all of them: a hot pair
without a free spare had no rule until it had twice an occupant's rate and load.

- The largest pair waited until its source was 84% utilized, and so migrated out of an overload, with a cutover p99 of 61 ms.
- A pair at 200,000/s beside an occupant at 100,000/s displaced it when noise allowed, after 2,588 ms.
- A pair that had returned home 6 s earlier counted as recently moved, and waited 4,564 ms for its cool-down to end.

Now a new surge always goes to a spare, occupied or not, and the smallest pairs leave a spare whose load passes 60%.
Extrapolating each ramp to choose the final placement at once was rejected by reasoning: a step overshoots any trend
estimate, and the noise of a slope over 150 ms is as large as the differences that it should decide.

| `MarketEventTest`, 10 seeds of 6 events | Migrations per event | Calm pair seconds | Commands above capacity | First moves | After 250 ms | After 1 s |
|---|---|---|---|---|---|---|
| Displacement only | 4.2 | 4.9 | 3,525 | 138 | 27 | 3 |
| Sharing, then relief | 6.0 | 4.7 | 1,610 | 190 | 3 | 1 |

| `correlated`, in ms | Seed | Migrations | Worst detection | Worst cutover p99 | Worst window: `hot` | `colocated` |
|---|---|---|---|---|---|---|
| Displacement only, with block tracing | 772201729 | 13 | 4,564 | 61 | 57 | 37 |
| Sharing, then relief | 619455274 | 16 | 207 | 15 | 26 | 15 |
| The same; baseline p50 2.8 instead of 1.8 | 444268766 | 16 | 192 | 33 | 31 | 28 |
| The same; baseline p50 5.5 | 270786317 | 16 | 212 | 51 | 209 | 93 |
| The same; baseline p50 2.1 | 354481563 | 16 | 205 | 63 | 74 | 57 |

Detection meets its goal in all four runs, at the cost of more migrations. The latency floors hold in two. In the last run
the spare was relieved to just below its limit, the ramp went on, and the next pair left it with a queue delay of 6.8 ms.
Its estimated load was then only 0.64 at about 680,000/s: matching time grows more slowly than the rate. Four standbys
also began to load in that second; the two causes were not separated. Relief now continues to 70% of the limit.

That change has no measured gain, because the host was starved in every later run:

| Version | Seed | Time that the vCPUs waited, s | Migrations | Worst detection | Worst window: `colocated` |
|---|---|---|---|---|---|
| Relief to 70% | 851688281 | 1,154 | 20 | 313 | 5,734 |
| Relief to 70% | 403597308 | 1,020 | 24 | 311 | 3,244 |
| Relief to 70% | 156360653 | 544 | 22 | 238 | 868 |
| With a doubling delay | 309494257 | 836 | 35 | 349 | 1,311 |

In the second of these, every partition was too slow, and one pair moved five times in 6 s. The delay before a pair may
leave a contended partition therefore doubles with each move of a surge. The policy still cannot tell a starved machine
from an overload that a move would end.

## Detection times after a change of leader

`crash` reported a median `detection_ms` of 11 s. It was a reporting defect. A later move in the same surge was recognized
by an equal threshold time in an earlier record, but each coordinator measures that time itself. After every change of
leader, the next move was therefore reported as the first, with the age of the surge. The leader now stores that time
and compares by order. `shouldNotReportTheAgeOfASurgeAsADetectionTimeUnderANewLeader` fails without the change.

A later `crash` run had a median of 6,510 ms and a worst value of 12,810 ms, which is what two values, 210 and 12,810, give.
The second is the same kind of defect. A pair is cool after 1 s without commands. When they return it passes the threshold
again, on its spare, and needs no move. The move after a later takeover was then reported with the age of that second
surge. This is inferred from the times: that run's report was not available, but its cut-off gateway should have had all
sessions and recovered at about 230 s, and the pair moves after the double fault at 238 s. Two extracts of `crash` with a smaller book had
one detection time each, 199 and 196 ms. `shouldNotReportADetectionTimeForASurgeThatNeededNoMigration` reproduces the defect.

| Option | Result |
|---|---|
| Keep a pair hot through an outage | Not built. The reports do not tell an outage of the gateways from the end of a surge. |
| No detection time after any change of owner | Not built. It would hide a slow reaction to a surge that a takeover interrupts. |
| No detection time once the pair was alone on a spare, or was moved, in this surge | Chosen. Every coordinator records it, so it survives a change of leader. |

## A step to saturation

| `choke` | Seed | Detection, ms |
|---|---|---|
| Triple credit for a report with a queue delay of 5 ms | 307894948 | 197 |
| Triple credit for a report at 80% utilization | 316350914 | 101 |

The first variant never applied: credits now hold a saturated partition's queue delay near 4 ms. For the same reason an
overload now starts at 3 ms. The cost is that a burst of 75 ms that saturates a shared partition moves its pair.
