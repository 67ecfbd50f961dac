# Matcher and replay speed

## Problem

The goals are twice the speed of exchange-core's order book on every book shape, and a replay above 5M entries/s. Stored
checkpoints exist, so outcomes, the state hash and the page layout could not change.

## Method

The machine was a 32-core AMD EPYC virtual machine with a load average of 29 to 77 and no hardware counters. The same code
varied by 40% between runs. The variants therefore ran in one JVM, each in its own class loader, and applied the same
stream in alternating intervals of 100,000 commands. That harness is not in the repository. Figures are the median thread
CPU time in nanoseconds per command, with OpenJDK 17, the parallel collector and batches of 256 unless stated. Only the
figures in one cell are comparable. The Beacon variants ended with equal checksums of their trades and state hash.

## Result

Seeds 11, 12 and 13. The ratio is the median of the three runs' ratios.

| Book | Before | After | exchange-core | Ratio |
|---|---|---|---|---|
| `SMALL` | 172, 163, 139 | 155, 149, 117 | 255, 121, 102 | 0.9 |
| `SMALL_MANY_ACCOUNTS` | 169, 241, 216 | 172, 187, 196 | 232, 138, 123 | 0.7 |
| `DEEP` | 356, 240, 345 | 336, 229, 346 | 782, 629, 628 | 2.3 |
| `SPARSE` | 1,359, 1,608, 1,674 | 654, 765, 765 | 1,465, 1,570, 1,630 | 2.1 |

**Beacon is slower than exchange-core on small books.** An earlier ratio of 1.5 for `SMALL` did not reproduce. A few runs
of exchange-core take twice its usual time, for an unknown reason, and that ratio came from two such runs out of three.
Six runs of `MatchingBenchmark` gave 130 to 168 for Beacon and 106 to 127 for exchange-core, a ratio of 0.7 to 0.9.

## Roofline

In 160 MiB of huge pages, a dependent random load took 190 ns, and an independent one 10 ns.

| Book | Uncached lines per command, counted | Floor with full overlap | Plus 150 for the cached work | Measured |
|---|---|---|---|---|
| `DEEP` | 8 | 80 | 230 | 229 to 346 |
| `SPARSE` | 6, and 1.5 tree paths of up to 16 | 300 | 450, without the tree's own work | 654 to 765 |

A deep book is thus limited more by instructions than by memory. 5M entries/s allows 200 ns, and twice exchange-core on a
small book allows about 60 ns. Both need less work per command. The profile of a small book is flat: no line has more than
8% of the samples.

## Attempts

"Journal" is a recorded pair of 8.25M entries: a preload of 2.1M orders, then 150,000 commands/s from 2,000 sessions.

| Change | Gain | Kept |
|---|---|---|
| A direct-mapped cache from `sessionId` to its record, instead of a hash lookup | `SMALL` 173 → 160; `DEEP` 283 → 296 | yes |
| Descend the tree for a whole group and load its leaves; prefetch sessions and orders separately, with fewer branches | `SMALL_MANY_ACCOUNTS` 227 → 202; with the previous row, `SPARSE` 1,768 → 1,102 and the journal 341 → 289 | yes |
| Load the records of an index split before hashing them | The journal's preload 343 → 307 | yes |
| Prefetch the path of the empty level that a cancel evicts, and the leaves' parents | `SPARSE` 1,081 → 846 | yes |
| Prefetch overflow buckets | Journal 284 → 283 | no |
| Merge `RecordPool` and `PageTable`, which saves one load per address | `SMALL` -2% to 6% in 8 runs | no |
| Forbid inlining of each command and of rare paths, by compiler options | Within the noise | no |
| Forbid inlining of the undo log, after snapshots have made it hot | None with the nodes' options | no |

Prefetching needs a batch. With the nodes' options, `DEEP` takes about 1,000 ns with batches of 1 and 400 ns with batches
of 16. In both cases the changes cost about 3%.

## Cost of the nodes' JVM options

| `SMALL` | Parallel collector | ZGC | `PerMethodTrapLimit=0` | Both |
|---|---|---|---|---|
| Four JVMs sharing one core: best, median | 128, 172 | 119, 160 | 132, 173 | 136, 174 |
| Alternating JVMs: median for each seed | 155, 149, 117 | not run | not run | 195, 165, 192 |

The two methods disagree, so the cost is known only to be from 0 to about 45 ns per command. That is at most 1% of a core
at 200,000 commands/s. On `DEEP` it was below the noise. The options stay, because they shorten the cutover.

## Replay

`beacon replay` ran on the recorded pair, three times for each version. Its thread is busy throughout, and 82% of its
Java samples were in the matcher.

| Version | Thread CPU, s | Entries/s |
|---|---|---|
| Before | 5.00, 4.81, 4.86 | 1.5M to 1.7M |
| The first two matcher changes, and pages reserved 32 MiB at a time so that they are huge pages | 4.98, 4.48, 4.52 | 1.6M to 1.8M |
| Also the third change, and pausing the feed connection at 2,048 outcomes instead of reconnecting at 524,288 | 3.83, 4.36, 4.32 | 1.7M to 2.1M |
| The same with `PerMethodTrapLimit=0`, not kept | 4.15, 4.53, 4.34 | 1.6M to 2.0M |

A lower inlining limit and `-XX:-TieredCompilation` gained nothing either. The compiled matcher alone applies this journal
at 3.5M entries/s. The rest of the 500 ns per entry is receiving, comparing and JIT warm-up. A second thread could hide
part of it, but not exceed the matcher's rate, and was not built. The sources are near the goal too: the feed spent 200 ns
of CPU per entry, and the journal replica 150 ns.
