# A move must repay its cost

**Problem.** Release 0.3.0 made 556 to 2,071 moves in `long-tail`, where two are needed. It moved every pair with any demand off an
overloaded partition, and later returned every pair that was away from home.

**Options.** A minimum share of the partition's demand, such as 1%, never relieves a partition with hundreds of similar pairs. A budget
alone is spent on useless moves. Neither was built alone. Chosen: a move costs 50 ms of a matching thread, which the pair must have used
while its trigger lasted, and it takes a token of `MoveBudget`.

| `LongTailTest`: 3,000 scripted pairs | Before | After | The change that acts |
|---|---|---|---|
| A large hot pair saturates its partition | 8 moves | 1 | Small pairs no longer leave during its copy |
| A partition is slow for 300 ms | 8 or more | 0 | The cost of a move |
| A partition stays slow for 5 s | over 10 | the 10 busiest | The budget |
| A partition restarts | idle pairs return too | the 2 busiest in 28 s | The cost of a move |
| Copies left 8 s into a drain of 1,000 pairs | 441 | 0 | 8 moves at a time |

**What failed.**

- Displacing a spare's pair after 1 s instead of 5 first sent it to another occupied spare, and once undid a move. Both are excluded now.
- A drain with parallel moves stalled two pairs on a slow target. A target now gets one move until it has completed one.
- A spare looked free between the source's report of a handoff and its own, and received a second hot pair.

**Real processes,** one run each, on a 32-core machine that other work had overloaded (load average 80 or more):

| Scenario | Completed migrations | Refused commands | Unresolved |
|---|---|---|---|
| `long-tail` on 12 cores | 11, of which 5 were returns | 1.1M of 12.9M | 0 |
| `choke` | 13 | 15.7M of 33.5M | 0 |

**Open.** The `long-tail` run failed its verification with an incomplete recording of the history. In both runs, pairs without a surge counted as hot, probably because stalls had lowered their baselines. In `choke` they
occupied both spares, and the hot pair moved 5.5 s late. There was no control run of the old policy under that load.

## On an idle machine

981e19fe and 445c3cc8 alternated on 32 cores. The second has this policy and the [process probes](process-probes.md), so these runs do not separate their gains.
Steal time was under 0.2%, except 3.5% in the first run of 981e19fe.

| Measure | 981e19fe | 445c3cc8 |
|---|---|---|
| `long-tail`: seeds | 644870239, 475650346, 778949305 | 287424255, 468521757, 598696301 |
| Completed migrations | 49, 119, 199 | 2, 2, 2 |
| Takeovers | 352, 2,083, 1,696 | 0, 0, 0 |
| Unresolved commands | 1.57M, 1.66M, 1.08M | 0, 0, 0 |
| Baseline p50, ms | 37, 19, 11 | 5.3, 7.0, 4.5 |
| Worst window, ms | infinite | 30, 44, 39 |
| `slice`: worst window, ms | 15, 12, 12 | 21, 34, 23 |

The worst window of `slice` was higher in every run, while its p50, cutover and cores were not. The cause is unknown.
Four further alternating runs had 22, 18, 13 and 9 ms on 981e19fe, and 20, 13, 40 and 13 ms on d2a4575d. The medians of all seven are 13 and 21 ms, and the ranges overlap.

## Small surges that last

In `venue-long-tail` on separate machines, 23 pairs with a constant 5,000 to 9,000 commands/s counted as hot, because their baseline was that of the idle market. Each repaid
a move after 15 to 25 s, and together they filled all six spares before the real surges. A surge now has 3 s to repay its move. A pair with a quarter of its partition's
demand still moves at once, and an overload still counts for as long as it lasts.
