# One admission window

This replaces `DrainRate` of [admission](admission.md), and the [credit pool](credit-pool.md).

## Problem

On separate machines, 0.5.0 refused 0.3 to 0.9% of the commands at a third of its capacity. `DrainRate` took consecutive rounds of over 2 ms for saturation, and the
throughput for the capacity. Credits were that throughput times a frozen duration, so they fell to the minimum once a result took longer. `LongRoundCreditTest` had
16,202 of 28,800 orders refused. Two earlier prototypes, a higher threshold and a longer duration, both lengthened a real overload's queue.

Three roles estimated one partition's capacity, and none of them saw a saturated journal group. Two remain: see [What remains](#what-remains).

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

That version was committed, and had two regressions that no regime covered. A test with real processes found both. These rows are of six seeds.

| Defect or step | Result |
|---|---|
| The journal's round trip steps to 80 ms | 3,988 of 5,000 refused (three seeds). The deficit exceeded 40 ms, and the trials compared intervals of a window that was still shrinking |
| A burst on an idle pair, with a stale base delay | 2,744 of 3,000 refused on real processes. The rate of 256 credits per round trip counted as the capacity |
| The base delay may rise at once by the pause that started the delay | `DISTANT_JOURNAL` refuses 53, but the base delay follows a queue: `LOOP_OVERLOAD` p50 53. Undone |
| A slower rise of the base delay, 0.5% instead of 2% | `SLIGHT_LOOP_OVERLOAD` p50 26, from 34, but `LONG_ROUND_TRIPS` refuses 6,644. It had passed only by a race. Now 1% |
| **An overload needs a lasting backlog, or a delay 6 ms above the shortest since the last pause** | Both regressions refuse 0 |
| **A window that serves under two thirds of the rate that it assumes is enlarged at once** | By Little's law, that ratio includes the hops that the owner cannot time. With four fifths, `LOOP_OVERLOAD` had a p50 of 37, against 26 |
| Credits of 4 times the recent results, instead of 2 | `LONG_BURST` takes 61. With 2.25, rounding still quadruples them in a burst's first round trips |
| Credits fall back to 256 | Each fall sent a batch to every subscriber of an idle pair. They now stay at up to 1,024 |
| A first pause counts toward the capacity if the demand has risen too | A surge on a starved owner (`EvacuationTest`) has a p99 under 50, from 60. The table below precedes this step; nine of its regimes without refusals still have none |
| That pause must have left a deficit | A burst's first work raised the usual rate, so the idle time before it counted as a pause, and lowered the capacity. The two bursts of `OrderBurstTest` had refusals in 11 of 1,500 seeds, and now in none |

Rejected by argument: a minimum filter with a periodic drain, as in BBR, needs two round trips of 41 ms to learn a longer base delay, and gateways refuse after 50. A regression of delay on
the work in flight finds a slope below the capacity too, by Little's law. Refusals by the owner, as in CoDel, need a new message and cost the overloaded thread.

## Results

`AdmissionRegime.main` with the arguments `101 6`: means of six seeds, some of which were also used for the later steps above. Each cell is "old; new", where old is b39a0698, which has the controller of 0.5.0.
Goodput is orders per millisecond, and times are in ms to an ack or a refusal. Overloads include immediate retries of three quarters of the refusals.

| Regime | Refused | Goodput | p50 | p99 |
|---|---|---|---|---|
| `LONG_ROUNDS` | 14,353; 0 | 9.7; 23.4 | 37; 41 | 51; 47 |
| `PAUSES` | 8,731; 0 | 15.3; 24.0 | 27; 26 | 55; 54 |
| `STEAL_TIME` | 0; 0 | 23.7; 23.8 | 24; 23 | 44; 43 |
| `RECORDED_STALLS` | 15,430; 0 | 18.7; 23.8 | 26; 27 | 60; 63 |
| `PAUSE_NEAR_CAPACITY` | 150; 0 | 29.8; 30.0 | 2; 2 | 46; 47 |
| `PAUSE_NEAR_LOOP_CAPACITY` | 226; 0 | 29.8; 30.0 | 4; 4 | 38; 38 |
| `JOURNAL_PAUSES` | 0; 0 | 20.0; 20.0 | 2; 2 | 60; 60 |
| `LONG_ROUND_TRIPS` | 0; 0 | 9.5; 9.5 | 50; 50 | 52; 52 |
| `DISTANT_JOURNAL` | 0; 0 | 4.6; 4.6 | 82; 82 | 83; 84 |
| `RECEDING_JOURNAL` | 0; 757 | 4.7; 4.0 | 82; 82 | 83; 121 |
| `DISTANT_SURGE` | 0; 0 | 29.5; 29.5 | 20; 20 | 23; 22 |
| `SHORT_BURST` | 0; 0 | 2.0; 2.0 | 15; 15 | 27; 26 |
| `DISTANT_BURST` | 0; 0 | 3.0; 3.0 | 43; 43 | 64; 63 |
| `LONG_BURST` | 6,787; 6,734 | 3.2; 3.3 | 42; 42 | 42; 43 |
| `MATCHER_OVERLOAD` | 71,068; 72,568 | 40.4; 39.9 | 19; 20 | 39; 39 |
| `SLIGHT_OVERLOAD` | 11,133; 8,811 | 40.3; 41.0 | 15; 12 | 38; 32 |
| `LOOP_OVERLOAD` | 68,945; 71,609 | 38.9; 39.0 | 28; 27 | 74; 66 |
| `SLIGHT_LOOP_OVERLOAD` | 15,280; 13,638 | 38.8; 39.1 | 24; 29 | 46; 61 |
| `LONG_ROUND_OVERLOAD` | 208,079; 89,922 | 4.8; 31.0 | 22; 56 | 33; 107 |
| `MANY_SHARDS_OVERLOAD` | 72,649; 72,655 | 37.9; 37.8 | 40; 41 | 50; 52 |
| `CPU_QUOTA_OVERLOAD` | 15,723; 15,719 | 8.2; 8.2 | 22; 20 | 56; 66 |
| `JOURNAL_OVERLOAD` | 98,810; 350,748 | 99.2; 96.3 | 314; 37 | 386; 72 |
| `BESIDE_LOOP_OVERLOAD` | 0; 0 | 2.9; 2.9 | 22; 25 | 64; 86 |
| `BESIDE_JOURNAL_OVERLOAD` | 0; 0 | 40.0; 40.0 | 2; 2 | 3; 3 |
| `INSIDE_JOURNAL_OVERLOAD` | 25; 0 | 2.9; 3.0 | 18; 15 | 55; 51 |
| `OWNER_CHANGE` | 749; 741 | 60.1; 60.1 | 2; 2 | 17; 18 |
| `OVERLOAD_END` | 4,942; 6,736 | 32.2; 31.8 | 5; 11 | 59; 54 |

The simulated event loop is charged for a command after its result, so its overloads are burstier than real ones.

On one 32-core machine, single runs of the first committed version refused nothing in `slice`, `long-tail`, `choke` and `weak-source`. The cutover of `choke` responded in 18 ms, against 24.
`capacity` refused 88,000 orders at 1.8M/s and 189,000 at 2.2M/s, and none at 2.6M/s, so the window does not stay small after a stall.

## What remains

- **The code did not shrink:** 1,721 lines, from 1,586. Telling a pause, a slower hop and a hidden queue apart takes more than the two deleted estimates did.
- **The coordinator still infers saturation itself.** A version that takes it from the owner's report passed the coordinator's policy tests. It reports a choke after 14 ms of queue instead of 3, which was not timed, so it is not committed.
- **Pauses of 40 ms in every 100** still refuse 5 to 8% in five of eight seeds of `DistantGatewayTest`. A low capacity then seems proven. Lowering that threshold from two thirds to 0.4 of the usual rate refuses nothing, but raises the p99 of
  `CPU_QUOTA_OVERLOAD` from 66 to 134. A stricter test for a standing queue fixed one seed, and a longer measurement none.
- `RECEDING_JOURNAL` refuses orders that 0.5.0 accepted. A burst of 3,000 orders on an idle pair with a round trip of 40 ms loses 1,720, because only two round trips fit in its wait.

## A burst on a distant idle pair

**Cause.** A shard has 256 credits on an idle pair, and only that pair's results raise them, fourfold in each round trip. An order expires after 50 ms in the gateway.
With 40 ms to a result, the shard therefore forwards two batches, 256 and 1,024, and refuses the other 1,720 of 3,000, which is the count on real processes.
A trace of the simulator shows the same with 512 and 2,048, because its setup has raised the credits once. The expected delay stays 0, so the window is not involved.
The `CreditPool` of 0.5.0 also started at 256, but it was per partition, so the recent results of any pair raised it.

**Fix tried, not committed.** One line of `PairAdmission`:

```diff
-    private static final int INITIAL_CREDIT_COUNT = 256;
+    private static final int INITIAL_CREDIT_COUNT = 1024;
```

These are the refusals among 3,000 orders in the simulator, as means of seeds 1 to 3. The fix was not run on real processes.

| Regime | 0.5.0 | e8b3d304 | With the fix |
|---|---|---|---|
| `DISTANT_BURST_AFTER_OTHER_PAIR`, 40 ms | 0 | 440 | 0 |
| The same without the other pair's burst | 1,139 | 440 | 0 |
| `MORE_DISTANT_BURST`, 80 ms | 1,646 | 1,976 | 1,081 |

| Test | With the fix | Without it |
|---|---|---|
| `AdmissionRegimeTest` | The 40 ms burst has no refusal. `JOURNAL_OVERLOAD` fails: its p50 is 60 ms, and must be below 60 | Passes |
| `OrderBurstTest` | `shouldRefuseNoOrderThatArrivesDuringAShortBacklog` fails at seed 518; the other 13 pass | That test failed too, at seed 199, because idle time [counted as a pause](#what-failed). The fix was not repeated after that correction |
| `PairAdmissionTest` | `shouldNeverChangeTheCreditsOfAQuietPair` fails, because it asserts the literal 256 | Passes |
| `EvacuationTest` | Passes | Passes |
| `LongRoundCreditTest`, `IdleSubscriptionTest`, `DistantGatewayTest` | Pass | Not run |

Over seeds 1 to 6, the fix raises the p50 of `JOURNAL_OVERLOAD` from 42 to 46 ms, and its p99 from 75 to 91. It only moves the limit, to 5,120 orders in two batches,
and it quadruples what a burst on many new pairs can send before the first measurement. Credits that follow the whole partition's results would remove the cause. That was not tried.

## Saturation from the owner's report

This is the uncommitted change of [What remains](#what-remains). It added 57 lines and deleted 82.

- `PartitionLoad` gets `windowFull` (`BooleanType`, id 160, `sinceVersion="2"`), and `cluster.xml` goes to version 2. `LoadReporter` sets it if any journal group's `AdmissionWindow` has
  `overloaded && 2 * lastDemandWork > getWork()`, where `lastDemandWork` is the `demandWork` of the last `endPeriod`. The second term is needed because an overload outlasts its demand.
- `OverloadDetector.Sample` has `windowFull` instead of `offeredWorkCount`, and one method replaces `updateBacklog` and `updateStandingQueue`. It sums the time and the served work of consecutive samples
  that have a full window and served work. A saturation starts under the existing conditions on the duration, the busy fraction and the queue delay, which exclude a shared machine and a saturated
  journal group. It ends with the first other sample. The sums give the capacity, so one sample suffices instead of two.
- A partition of 0.5.0 never sets the field, so it would never count as saturated during an upgrade. `choke` and `weak-source` must be timed before this is adopted.
