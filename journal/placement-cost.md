# One cost function for placement

It replaces the rules of [migration-policy.md](migration-policy.md) and the takeover ranks of
[standby-placement.md](standby-placement.md).

## Problem

Each failed scenario had added a rule, and new scenarios failed in new ways:

| Scenario | Fault | Cause |
|---|---|---|
| `growing-book` | never migrated | 80% new orders counted as a preload |
| `fill-or-kill-burst` | a saturated pair was sent home | the sequenced rate was the measure |
| `staggered-surges`, `venue-market-wide` | moves to an occupied spare and straight back | a new surge always went to a spare |
| `mass-cancel` | a 3,000/s pair took a spare | not reproduced; probably the burst after a gateway's stall |

## The cost

| Option | Result |
|---|---|
| Delay summed over pairs | Rejected by reasoning. Nine calm neighbors always outweigh one hot pair, so surges pile up on a spare, which is the old fault. |
| Delay summed over commands, as a queue length | Chosen. A hot pair moves if the target's other demand is below the source's. That does not depend on its own unknown peak, so a ramp cannot reverse the decision. |

The queue length needs a capacity only near saturation, where one is measured. Elsewhere the cluster's highest matching speed
stands in, and cancels in the ratios. A pair at 8,000/s therefore moves as promptly on a fast machine as on a slow one.

Two traps were found on paper. A partition that was never saturated looks faster than one that was, so a pair alone at 1.5
times the capacity would visit every spare; a target now inherits the source's capacity unless their speeds differ twofold.
And surges that start together all see a nearly empty spare; a target now counts with its pairs' trend.

## Comparison

`SurgePatternTest` with `-Dbeacon.patternCount=200`: 683 surges of 3% to 90% of a capacity, steps and ramps, a fifth of them
made of expensive commands, on five modelled partitions. Contention is the sum of the squared utilizations, relative to
the placement that knows every demand and moves at no cost.

| Policy | Contention | Work above capacity | Migrations | Reversed within 5 s |
|---|---|---|---|---|
| The rules | 1.044 | 0.013% | 644 | 44 |
| The cost | 1.002 | 0.001% | 793 | 0 |

The cost function moves more often. It also separates surges on shared partitions, and sees expensive commands.

No single move helps while a small surge holds the spare of a large one, so displacement remains as a pair of moves. With a
minimum stay of 10 s, 20 patterns took 74 migrations, but `MarketEventTest` had 6.18 calm pair seconds per event, above its
limit of 6. With 5 s they take 86, and that test passes.

## Preloads without the command mix

A preload is now a surge like any other. It must only not spoil the baseline. Restarting all baselines after a market-wide
pause was designed and dropped: nothing guarantees a pause between filling a book and trading on it. Instead a surge without a
baseline ends at half of its peak, a baseline restarts when the demand falls to a quarter, and an idle pair borrows the median
of the others instead of learning zero.

## A starved machine

The first version trusted every saturation. With a load average of 27 to 51 on 32 cores, `growing-book` (seed 734135076) and
`staggered-surges` (seed 320762055) each made at least 24 migrations: a partition that had waited for a core measured a
capacity of 10,000/s, and its pairs occupied the spares before the surge. Three changes followed:

- A saturation must be four times as long and as deep as the other partitions' median delay. Late reports show that delay
  on idle partitions too.
- A partition that serves less than before must do so for 85 ms. One that serves more is believed at once.
- A measured capacity expires in proportion to the duration of its saturation.

A saturation without a hot pair still evicted seven of ten pairs, four of them to the spares, just before the surge of `choke` (seed
927468004, 9% steal time). It must now last another 85 ms.

## A market-wide move

`MarketWideTest` has the pattern of `venue-market-wide` on 43 modelled partitions. Contention is relative to the best placement in
hindsight, in which the three large surges have the spares.

| The large surges start | Migrations | Contention |
|---|---|---|
| 1 s before the small ones, or with them | 3 | 1.000 |
| 1 s after them | 7 | 1.082 |
| The same, if no pair joins an occupied spare that a pair with twice the demand is waiting for | 9 | 1.021 |

In the second row a displaced pair joined another small one, and the two kept the third large surge from that spare.

## Migrations home after a start

`venue-local` made 19 to 128 migrations of idle pairs. A copy with 18 partitions on 8 cores reproduced them: 23 and 55 in two runs.
Nearly all undid the first placement, for two reasons:

- The placement timeout counted from the first contact, and the partitions' warm-up took longer. It now restarts with each partition
  that becomes ready.
- A partition that had not reached the journal yet counted as cut off, and lost its pairs within a second. Until that timeout, only
  the home partition may now become a pair's first owner.

The other four or five in each run undid takeovers after commits had stalled for over 500 ms on the starved machine.

Afterwards the full `venue-local` (seed 422147573) placed each of its 401 pairs once. It still made 184 migrations home, after 488
takeovers of partitions that had stalled during the logins and the preload.
