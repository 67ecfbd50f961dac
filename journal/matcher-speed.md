# Matcher and replay speed

The first round kept the page layout and missed the floor on small books. The [second round](#second-round) changed it.
[Matcher performance](../docs/matcher-performance.md) has the current figures.

## First round

### Problem

The goals are twice the speed of exchange-core's order book on every book shape, and a replay above 5M entries/s. Stored
checkpoints exist, so outcomes, the state hash and the page layout could not change.

### Method

The machine was a 32-core AMD EPYC virtual machine with a load average of 29 to 77 and no hardware counters. The same code
varied by 40% between runs. The variants therefore ran in one JVM, each in its own class loader, and applied the same
stream in alternating intervals of 100,000 commands. That harness is not in the repository. Figures are the median thread
CPU time in nanoseconds per command, with OpenJDK 17, the parallel collector and batches of 256 unless stated. Only the
figures in one cell are comparable. The Beacon variants ended with equal checksums of their trades and state hash.

### Result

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

### Roofline

In 160 MiB of huge pages, a dependent random load took 190 ns, and an independent one 10 ns.

| Book | Uncached lines per command, counted | Floor with full overlap | Plus 150 for the cached work | Measured |
|---|---|---|---|---|
| `DEEP` | 8 | 80 | 230 | 229 to 346 |
| `SPARSE` | 6, and 1.5 tree paths of up to 16 | 300 | 450, without the tree's own work | 654 to 765 |

A deep book is thus limited more by instructions than by memory. 5M entries/s allows 200 ns, and twice exchange-core on a
small book allows about 60 ns. Both need less work per command. The profile of a small book is flat: no line has more than
8% of the samples.

### Attempts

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

### Cost of the nodes' JVM options

| `SMALL` | Parallel collector | ZGC | `PerMethodTrapLimit=0` | Both |
|---|---|---|---|---|
| Four JVMs sharing one core: best, median | 128, 172 | 119, 160 | 132, 173 | 136, 174 |
| Alternating JVMs: median for each seed | 155, 149, 117 | not run | not run | 195, 165, 192 |

The two methods disagree, so the cost is known only to be from 0 to about 45 ns per command. That is at most 1% of a core
at 200,000 commands/s. On `DEEP` it was below the noise. The options stay, because they shorten the cutover.

### Replay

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

## Second round

### Problem and method

With 1,000 orders the matcher took 169 ns per command against exchange-core's 127. Inside a loaded partition it took 600 to
800 ns, with ten books of 5,000 orders at lognormal prices, which no benchmark covered.

The method is that of the first round, with intervals of 20,000 commands at a load average of 25 to 60. A gain is the
median ratio of adjacent intervals, in three JVMs; differences under 3% are noise. "Ten books" is ten `LOGNORMAL` pairs
taking turns of 100 commands, with 250,000 retained outcomes. "Journal" is a recorded pair with 2.1M orders.

The earlier profiles were by source line, and looked flat. A profile of the machine code showed two causes. The command
loop exceeded the JIT's inlining budget, so even `NativeMemory.getLong` was a call. And each index became an address through
four dependent loads and a bounds check, whose traps made the JIT spill most values.

### Attempts

| Change | Time, relative to the version without it | Kept |
|---|---|---|
| Together: build and move orders in place, write each outcome field once, read entries in place, one barrier test per operation, no lookup pass, empty levels bounded by a count | `SMALL` 0.69 to 0.71; not measured separately | yes |
| A handler class per command, so that each is compiled alone, with a lookup pass for sessions and hashes | `SMALL` 0.99 to 1.12 | handlers only |
| Removing that pass again | `SMALL` 0.85 to 0.91 | yes |
| An off-heap page table without bounds checks | `SMALL` 0.89 to 0.99 | no; its growth takes page faults |
| The same on the heap, with a null check so that the JIT adds no barriers | `SMALL` 0.89 to 1.01 of the previous row | until the [third round](#the-page-tables-bounds-check) |
| A three-operation tag search, with no tag of 1 | `SMALL` 0.92 to 1.01 | yes |
| Hash the entry's `accountId` without waiting for the session | `SMALL` 0.91 to 0.95 | yes |
| Skip the directory of an index with one page | `SMALL` 0.99 to 1.01 | yes |
| Tables extend `PageTable`, and the trading status is precomputed | `SMALL` 0.94 to 0.98 | yes |
| One path for resting and matching new orders; reserve the ack in the loop | `SMALL` 0.96 to 1.01 | yes |
| Remember the slot of the last lookup for the removal | `SMALL` 0.91 to 1.02, median 0.99 | no |
| Load the bucket before the dispatch; load the next entry's session | `SMALL` 1.00; 1.04 | no |
| `dontinline` options for rare paths | `SMALL` about 0.92 before the single path for new orders, 1.00 after | no |
| The cleanup skips the 1,024 keys nearest the best | `LOGNORMAL` 0.92 to 0.95; ten books 0.93 | yes |
| Search a moved level in its old leaf first | `LOGNORMAL` 0.98; ten books 1.01 | no |
| A session cache of bare indexes, read in its own loop | `DEEP` 0.89 to 0.96 | yes |
| Prefetch the overflow bucket and its candidate | `DEEP` 0.98 to 1.00 | yes |
| Groups of 128 instead of 64 | `DEEP` 0.98 | yes |
| Prefetch only sessions if the rest fits the cache | `SMALL_MANY_ACCOUNTS` 0.76 to 0.79 | yes |
| Prefetch the outcomes' lines | Journal 1.00 to 1.03; ten books 1.03 | no |
| Do not prefetch a cancel's neighbors in its account | Journal 1.12 to 1.14 | no |
| Reuse the prefetcher's hashes; an index load of 2/3 | Journal 0.98 each | no |

The ten books took 0.44 to 0.50 of the old time before the cleanup's change. Two changes aimed at them. The old table of 512
retained levels was direct-mapped, and thousands of lognormal prices evicted each other from it. And prefetching had
depended on one book's size, although the books share the cache.

The guess that a separate lookup pass would hide latency was wrong for cached books: it added instructions, and the sibling
hardware thread leaves few spare cycles. Direct addresses were not built. They need either one address range per pair, which
Java 17 cannot remap, or the relocation of every link in a snapshot.

### Roofline of the small book

The core runs at about 3 GHz, and a mispredicted branch costs 10 ns. Twice exchange-core is about 55 ns.

| Removed from `SMALL`, cumulatively | Time | Of exchange-core's time |
|---|---|---|
| Nothing | 1.00 | 0.78 to 0.81 |
| The state hash | 0.92 | |
| Account lists | 0.88 | |
| Acks | 0.81 | 0.64 |

So the goal is out of reach even without these three, which exchange-core's book lacks. The state hash therefore kept its
definition. An earlier version took 72 ns instead of 104 on a stream with predictable command types, 8 accounts and no
trades; that difference is mispredictions and level 1 misses.

### Replay

The journal has 17.5M entries, of which 2.1M fill the book. The first two rows share one cluster start.

| Version | Entries/s |
|---|---|
| The new matcher on one thread with receiving and comparing | 2.2M |
| The matcher on its own worker; outcomes compared in runs | 3.5M, 3.7M, 3.6M |
| The final version, 35 minutes later | 3.3M, 2.9M, 3.1M |

The worker is busy 94% of the time, at 255 to 330 ns per entry. The feed's reader takes 135 to 180 ns, and the receiving thread
150 to 195 ns, so both are near the 200 ns that the goal allows. Without the network, the worker takes 350 to 500 ns for
each of the first 2.5M entries, which include the JIT's warm-up and the index's growth, and then 190 to 260 ns. A third of that
is waiting for prefetched lines, which Java cannot overlap with other work because it has no prefetch instruction. Writing
outcomes to a private queue and copying them in bulk gained nothing, and neither did the nodes' trap limits.

## Third round

Neither goal was reached: replay stays near 3M entries/s, and the small book near 1.15 times exchange-core.

### What limits a replay

The journals are "large" (17.3M entries, 2.1M orders) and "small" (12.5M entries, 9,000 orders).

| Stage | ns per entry |
|---|---|
| The matcher's worker, which is busy for 85 to 94% of the run | 260 to 460 (large), 190 to 265 (small) |
| The receiving thread, under a profiler | 250 (large), 190 (small) |
| Reading and decoding the feed's blocks, measured alone | 100 to 120 per outcome |
| Reading the journal's archive, measured alone | 40 to 60 |

The worker waited at most 0.2 s for entries or for the feed. Connecting takes 0.15 s, and the JIT's warm-up about 0.25 s.
Alone, on entries from a file, the same matcher took 190 to 420 ns (large) and 150 to 270 ns (small), depending on the minute.
The host's load thus decides more than any change below, and only its best minutes allow 200 ns. In a two-thread model,
entries and outcomes that cross cores cost 25 to 45 ns. A fifth of the large journal's time is in the prefetcher's loads.

### Attempts

The method is that of the first round, in 1 to 8 JVMs per figure. Differences under 3% are noise.

| Change | Time, relative to the version without it | Kept |
|---|---|---|
| Load a group's entries in their own pass | Large 0.95 to 1.00; small 0.97 to 0.99 | yes, unless only sessions are prefetched |
| Free an order by its known address | `SMALL` 0.96 to 0.99 | yes |
| Grow a replay's state only in 32 MiB slabs | Large 0.95 to 0.99, against a model of the old slab sizes | yes |
| Align those slabs to 2 MiB | Large 0.97 to 1.01 | no |
| Reuse the prefetcher's locators until the index splits | Large 0.93 to 1.01; `SMALL` 0.98 to 1.02 | no; prefetching would affect results |
| Find the order's candidate before the dispatch | `SMALL` 0.95 to 0.98 alone, about 1.00 with the kept changes | no |
| In a small book, never skip the level on a removal | `SMALL` 0.97 to 0.98 | no; it needs a size threshold |
| A session cache of addresses; no lookup of a session's own account | `SMALL` 0.97 to 1.06; 0.96 to 1.02 | no |
| A level cache of 8-byte entries; a larger one; a branch-free lookup | Small 0.96 to 1.04; large 1.03 to 1.06 | no |
| 8,192 empty levels; groups of 48; groups of 256 | Small 0.96 to 1.03; large 1.07; large 0.98 | no |
| No prefetching below 12 MiB | Small 0.91, but 0.93 to 0.99 with retained outcomes | no |
| Load a maker's neighbors and bucket together | Large 0.96 to 1.03 | no |
| Compare on the worker; a private outcome queue; huge pages for the queues | 0.93 to 1.08 in the two-thread model | no |
| Batches of 8,192 entries; a queue of 262,144 published outcomes | Within the noise of whole replays | no |
| Decode the feed's columns through array views | 0.80 to 0.84 of a stage that does not limit | no |

Whole replays, alternating, in M entries/s. The host slowed both versions in the third pair. They show no difference.

| Journal | Before | After |
|---|---|---|
| Large | 2.3, 2.6, 1.0 | 2.8, 2.4, 1.4 |
| Small | 3.7, 2.7, 2.3 | 2.9, 2.9, 1.1 |

### The page table's bounds check

No journal entry can produce an index: its fields are hashed or masked, and the comparison with the reference includes
entries of random bytes. Damage to an encoded snapshot fails a checksum. But memory that was damaged before encoding gets
valid checksums, and a wrong link then read outside the page table and wrote through the result, possibly into another pair.

| Option | `SMALL` | Kept |
|---|---|---|
| An ordinary array access | 1.01 to 1.05 | yes |
| Mask the page number | 1.05 to 1.08, and it hides the error | no |
| Check against the page count | About 3% more than the array access | no |
| Validate links when loading | Not built: a tree node's kind is known only from a walk of the tree | no |

With the kept changes, the time is 0.98 to 1.04 of the previous version's on `SMALL`, 0.99 to 1.01 on `SMALL_MANY_ACCOUNTS`,
and 0.96 to 1.04 on both journals. A wrong link within the table, or a wrong slot count, is still not detected.

## Fourth round

[Quantity sums](bounded-commands.md) made large books slower: with 2M orders at lognormal prices, the final matcher takes 1.14
to 1.30 of the previous time, in five runs. `SMALL` is unchanged, and `LOGNORMAL` takes 1.05 to 1.09. The ratio to exchange-core
on `DEEP` is 2.6 on these 4-core machines, where the previous matcher already had 2.6 to 3.5; it had 1.8 on the 32-core one. The
higher ratio is thus the machine's, not a gain.

### Roofline

The compiled cancel has about 700 instructions, by the disassembly. At an assumed 3 per cycle and 3.5 GHz that is 67 ns, and
the best run of `SMALL` took 72. Twice exchange-core needs 44. On a deep book, the profile has 19 to 23% of the time in the
prefetcher's loads, 20% in computing their addresses, and 59% in execution. Hiding the loads completely would therefore gain a
factor of 1.3, and 7M entries/s, or 143 ns, is out of reach of this layout.

### Attempts

The method is that of the first round. Differences under 3% are noise.

| Change | Time, relative to the version without it | Kept |
|---|---|---|
| Overlap: load each line where its address is computed | `DEEP_LOGNORMAL` 1.30 and 1.36 | no |
| Overlap: during execution, load the session and level of the third next entry | `SMALL` 1.06 | no |
| Groups of 48 | `DEEP_LOGNORMAL` 1.07 and 1.14 | no |
| Prefetch entries, or sessions, in a small book too | `SMALL` 1.09; 1.05 | no |
| Write a list's end without selecting an address | `SMALL` 1.00 | yes |
| Remove a key at the slot where it was found | `SMALL` 0.99 | yes |
| Compute a session's address once | `SMALL` 0.99 | yes |
| A level cache of tagged addresses | `SMALL` 0.99; `DEEP_LOGNORMAL` 1.05 | yes |
| Test for new orders and cancels before the virtual call | `SMALL` 1.00 | no |
| Keep empty leaves near the best price | `SMALL` 0.99 | no |
| Tree nodes of 1,024 bytes | `DEEP_LOGNORMAL` 0.99 and 1.14 | no |
| A level cache four times as large | `DEEP_LOGNORMAL` 1.01 and 1.02 | no |

An ordinary load cannot retire before its line arrives, so instructions between loads only reduce the misses in flight. That is
the likely reason why both overlaps lost. Java 17 has no prefetch instruction.

### 390 ns in the cluster and 240 alone

With the nodes' JVM options, 2M orders and 50 accounts, in three runs:

| Condition | Time, relative to batches of 256 |
|---|---|
| Batches of 32 | 1.07 to 1.13 |
| Batches of 4 | 1.91 to 2.03 |
| The first 200,000 commands of an open snapshot | 1.55 to 1.60 |

In `capacity`, checkpoints kept a snapshot open for about 70% of the time, because it was read at the rate of the upload. With
the 25 to 45 ns of crossing cores, that can account for the difference; it was not isolated inside a running cluster.
`Snapshot.copyPagesAhead` now ends copy-on-write early. The cost per command until then is unchanged.

### Replay

A journal of 15.6M entries replayed at 3.7M, 3.5M and 2.7M entries/s on the 32-core machine, so the floor of 4M is missed. It was
recorded under overload: its book grew to 3.5M orders, and 12% of its commands were rejected, which is cheaper than a change.

## Fifth round

The machines were 8-core and 32-core AMD EPYC (family 26) virtual machines. The method is that of the first round, with intervals of 50,000
commands in random order. "Journal" is the replay of `scenarios/replay.yaml`, in which a temporary patch switched each variant on or off at random
for every batch. That resolves 1%, while whole replays of one build varied by 20%.

### Stores prefetch better than loads

A C loop over random lines in 128 MiB took these ns per line, of which 2 are its own work:

| Lines per batch | 8 | 32 | 128 | 512 |
|---|---|---|---|---|
| Loads | 31.8 | 12.0 | 8.4 | 7.6 |
| One-byte stores | 12.0 | 11.4 | 6.5 | 5.3 |
| Prefetch instructions, then loads | 32.1 | 11.9 | 6.2 | 5.0 |

A load holds its place in the reorder buffer until its line arrives. That buffer is shorter than one command, which explains why the fourth round's
overlaps lost. A store retires at once, and the processor fetches the lines of its whole store queue together. Each line therefore has a padding
byte, to which the prefetcher writes 0. Stores still leave the queue in order, and a command's own fill it, so they do not overlap with
execution either: leaving the neighbors to the command's stores was slower. No Intel processor was measured.

### Attempts

| Change | Time, relative to the version without it | Kept |
|---|---|---|
| No sums at all, as a bound | `DEEP_LOGNORMAL` 0.84; `DEEP` 0.97 | no |
| Every order names a segment that never moves and holds the sum, so a cancel needs no level | `DEEP_LOGNORMAL` 0.84; `DEEP` 0.88; `SPARSE` 0.99; `SMALL` 1.05 and 1.11 | yes |
| Convert an index to its address inside the loop of loads | 1.02 to 1.09 | no |
| Stores instead of loads | 0.86 to 0.93 | yes |
| Do not prefetch a cancel's neighbors; only those in its account | 1.10 and 1.16; journal 1.05 | no |
| Prefetch two neighbors by loads and two by stores | Journal 1.06 to 1.08 | no |
| Prefetch the best orders of each side | `DEEP` 0.94 and 0.96; `DEEP_LOGNORMAL` 1.00; journal 1.01 | yes |
| Skip the passes for sessions below 1,024 of them | Journal 0.95 | yes |
| Reuse the prefetcher's locators | Journal 0.97 | yes |
| Groups of 32; of 256 | 1.00 to 1.05; journal 1.00 | no |
| Prefetch the outcomes by stores; the entries by loads | Journal 0.99 to 1.00 each | no |
| Find the named order without a branch, before the dispatch | `SMALL` 1.03 to 1.08 | no |
| Prefetch sessions in a small book, by a pass; two entries ahead | `SMALL` 1.05; 1.01 | no |
| One comparison admits a known session's command, in its own loop | `SMALL` within the noise | yes; it isolates the rare paths |
| Forbid inlining of the rare paths | `SMALL` 0.82 to 0.98, median 0.92, in 12 JVMs | yes |
| Factors of 32 bits in the order hash, and a remembered bucket address | 0.99 | yes |
| A separate path and ack for a resting order | `SMALL` 0.97 | yes |
| Test for new orders and cancels before the virtual call | `SMALL` 0.97 | yes |

Overflow counts per tag parity were not measured alone. Two of these had gained nothing in earlier rounds. Whether a command reached the JIT's
inlining limit depended on the order of compilation, and that variation of 10% hid smaller gains. It was found only in the machine code.

A segment costs 64 bytes per level. A book with one order per level is therefore about half as large again, and the smallest pair has one more page.

### Roofline

| Part of a `DEEP` command, in a profile at 253 ns before the locators were reused | ns | Bound |
|---|---|---|
| Prefetching about 8 lines | 80 | 26, at the stores' 3.3 ns per line |
| Execution | 173 | About 100, the time of `SMALL` on that machine |

The two add up, for the reason above, so the bound is about 125 ns, or 8M entries/s. Execution exceeds its bound because a group's lines fit only
the level 2 cache, and a command reads three of them in sequence. A resting order takes about 700 instructions with its dispatch. Twice exchange-core on a small book
would need about half of that, which the ack, the index and the two lists exceed by themselves.

### In the cluster

With the nodes' JVM options the first changes already gave 0.76 to 0.78 on large books, against 0.82 to 0.90 with the benchmark's. The rest of the
difference to a matcher alone is the host: `DEEP` took 235 to 413 ns with one build on one machine within half an hour.

The first 200,000 commands of an open snapshot cost 100 to 240 ns more each, median 170, against 160 to 330, median 230, before. A session's undo record is now found by its
index instead of its page header, and a cancel no longer writes to the tree.

### Replay

On an 8-core machine the matcher's worker took 210 to 290 ns per entry once compiled, and waited for about 5% of the time. The first 3M entries took
0.5 s longer, for the JIT and the index's growth, and up to 0.4 s more on a cluster that had just started. The feed's reader was close behind, at 187 to 208 ns per outcome.
Decoding two planes per pass through array views made that 136. A queue of 131,072 published outcomes and more compiler threads were within the noise, and
`-XX:-TieredCompilation` lost 10 to 25%.

### The pause of a snapshot

`slice` reported a pause of 2.0 ms. A temporary patch logged the thread's CPU time for each slice of over 0.4 ms, in one run per version beside other work.
A freeze took 0.1 ms. The first few slices after it took 0.3 to 0.8 ms, probably because the warm-up's migrations are too short to compile copy-on-write. With
`SnapshotWarmUp` no logged slice took over 0.29 ms of CPU time. Wall times of up to 6 ms in both runs were time off the processor.
