# The partition as stages

**Problem.** One thread read sockets, sequenced, matched and published. `capacity` held 1.0M to 1.4M commands/s, and a
snapshot took its time from the matcher. 23 of the module's 35 classes formed one dependency cycle.

## Design

| Question | Choice | Not built, and why |
|---|---|---|
| Threads | The event loop keeps ingress, sequencer and the sockets; the matcher and the publisher's encoding are a `Stage` each | A publisher that also writes would split each gateway connection, and admission, between two threads |
| Entries to the matcher | Ranges of the event loop's chunks, through an Agrona queue | A shared queue with volatile positions would be lock-free code of our own |
| Outcomes back | One result per turn, which the event loop copies (4% of its time) | Shared chunks need a concurrent pool |
| Light load | The event loop matches a backlog of up to one slice itself | Always waking the thread adds two wake-ups per command |

## Figures

All on 32-core VMs with syncs on and 2.1M resting orders. The runs were not alternated, and steal time was 0 to 7%, so a
difference under about 10% means nothing. Goodput is the accepted rate per second while 2.2M to 3.0M/s are offered.

| Version | Runs | Highest step of `capacity` with p99 under 50 ms | Goodput | Event loop busy (in the kernel) | Matcher busy |
|---|---|---|---|---|---|
| Stages (0e67e72) | 1 | 1.4M | 1.6M to 2.0M | 80 to 95% (51 to 69%) | 68 to 80% |
| With the new admission controller, in a 6 s scenario | 1 | | mean 1.78M | 93% (59 to 67%) | 79 to 91% |
| The same, and a checkpoint copies its pages ahead | 1 | | mean 1.99M | 87 to 92% (55%) | 73 to 87% |
| With compact entries and outcomes, and one feed copy (08a23c2) | 3 | 1.4M in each | 1.5M to 2.0M | 98% (26%) | 81 to 89% |
| The same in the 6 s scenario: default; without Agrona's bounds checks | 1 each | | mean 1.64M (profiled); 1.80M | 97% (23%) | 84% |
| The feed's copy encoded on a worker, in the 6 s scenario | 1 | | mean 2.10M | 85% (30%) | 83% |
| The same in `capacity` | 1 | 2.2M (p99 22 ms), but one second of the 1.8M step had refusals | 2.1M to 2.3M | | |

At that point 2.0M/s was not established: one run reached it, and failed a lower step for an unknown reason. The wrong guess was that fewer bytes would free the event loop. They moved its time from
the kernel to the encoder:

| Share of the saturated event loop | Fixed-length records | Compact records |
|---|---|---|
| Socket writes | 59% | 22% |
| Publisher | 12% | 50%, of which 45 points are `OutcomeCodec` |
| Sequencer and journal writer | 6% | 8% |
| Socket reads and ingress | 10% | 10% |

**Roofline, computed from these shares,** before the feed's worker. The event loop takes about 570 ns per command, of which 260 encode each outcome
twice: once for its gateway and once for the feed. With the encoding on another thread it would allow 3.2M/s. The matcher
takes 390 to 480 ns in the cluster, so it then limits the pair to 2.1M to 2.6M/s; its 240 ns alone would allow 4.1M/s.

## Short acks, a faster codec and the publisher's stage

Each row adds to the previous one. The limit is the highest step of `capacity` up to which every second has a p99 under 50 ms.

| Version | Steal | Limit | Goodput | Event loop, matcher: ns per command |
|---|---|---|---|---|
| Before (cd5a91c) | 4.7% | 1.4M | 1.4M to 1.9M | 500, 490 |
| [One pass, short acks, 8 values per outcome](feed-link.md#a-faster-codec-and-short-acks); no worker (741e661) | 0.3% | 2.2M | 2.1M to 2.3M | 370, 370 |
| A faster matcher with a private outcome buffer; [pinning](cpu-affinity.md) was on | 0.5% | 2.2M | 1.9M to 2.6M | 390, 290 |
| The same without pinning, three runs on another VM | 0.3 to 2.5% | 1.4M in each | 1.7M to 2.7M | |
| The publisher's stage (098a2673) | 3.6% | 2.2M | 2.5M to 2.9M | 270, 320 |
| The stage only from 2,048 outcomes (60298cc5) | 1.9% | 2.6M | 2.9M to 3.0M | 270, 250 |

The first two rows had different steal, so they overstate the codec's gain. By the profiles, the publisher fell from 35% to 24%
of the event loop. On one VM the goodput changes by a third from second to second, without steal time.

The stage encodes one batch at a time, and the event loop sends the frames. Its first version started from 512 outcomes. In `slice` with 6%
steal, its wake-ups then raised the p99 of publishing to 1 to 2.5 ms, so it now starts from 2,048.

**Aeron Cluster held 3.0M/s directly after the last row's run,** with a p99 of 10 ms and a goodput of 3.2M/s, so that run misses the
target of matching it. Beacon held the first second of its 3.0M step with a p99 of 26 ms. In the next one it refused 5%, while
the partition's threads were at most 78% busy over both. The generator's send lag was 23 ms, and compilers, a checkpoint and the
journals' memory reserves all ran.

### Roofline

Computed from the CPU times of 098a2673 at 2.8M/s.

| Resource | ns per command | Limit |
|---|---|---|
| Matcher | 320 | 3.1M/s |
| Event loop: 30% socket writes, 24% reads and ingress, 16% appends, 9% copying outcomes, 9% frames | 270 | 3.7M/s |
| Publisher's stage | 155 | 6.4M/s |
| All 32 cores, with the load generator, in the third row | about 8,000 | 4M/s |

The goal of 4M/s thus needs a faster matcher and a cheaper generator. The event loop could still decode commands directly into the
entry queue, and share that queue with the journal writer, for about 7%.

### The matcher in the cluster

Variants alternated every 30 ms within one run of `capacity`. Cells are ns per entry in two periods of 3 s at 1.4M to 2.6M/s.

| Variant | No snapshot | Open snapshot |
|---|---|---|
| Outcomes written to memory that the event loop has read | 421, 372 | 449, 381 |
| **Written to a private buffer and then copied,** with the copy | 379, 348 | 431, 374 |
| The same, with slices of 256 units instead of 64 during a snapshot | 420, 355 | 414, 338 |

The last two rows are the same code without a snapshot, which shows the noise. The short slices stay, for the limit of 1 ms
on a pause. At 600,000/s an entry takes 560 ns, so small batches cost more than either. The reserve now grows in slabs of whole
huge pages: the partition's anonymous memory on small pages fell from 326 to 182 MiB, in a run that also had the new matcher.

## Snapshots

A checkpoint is uploaded at 48 MiB/s, so in `capacity` copy-on-write was on for most of the time. The encoder thread now
copies the frozen pages into the memory reserve first. The first version, which the table shows, copied once and stopped when
the reserve ran low; `prepareLineWrite` still took 30% of the matcher's samples. It now continues at each chunk. That step
was not measured by itself.

The freeze takes 0.05 to 0.13 ms. The longest slice during `slice`'s snapshot took 1.0, 1.5 and 1.7 ms with 256 work units.
With 64 units it was still 1.7 ms in one run, so that maximum is a single stall, whose cause was not found, and the limit of
1 ms is missed. The shorter slices stay, because a standby's checkpoint had many full slices of 0.9 to 2.0 ms.

A later run at 6% steal logged each slice over 0.35 ms during 8 snapshots. Of 14, ten spent much of their time off the CPU, mostly without
a context switch, which is steal. Three were a snapshot's first slice, at up to 0.54 ms, and one took 1.1 ms of CPU time for an unknown reason.
None waited for the allocator's lock. The five migrations reported 0.28, 0.41, 0.54, 0.93 and 1.1 ms.

## Other scenarios

| Scenario | Runs, with timing probes compiled in | Result |
|---|---|---|
| `slice`, shortened to 19 s | 2 at 1% steal | Worst window 8.2 and 10.8 ms, nothing refused, migration with a snapshot 189 and 191 ms |
| The same | 2 at 8 and 11% steal | 19 and 43 ms, 0 and 0.013% refused, 223 and 235 ms |
| `venue-local` | 2 | p99 at most 15 ms in every second but one, in which the hot pair had 69 and 118 ms. In the second run, one call of `applyEntries` took 115 ms on the owner and 73 ms on the standby. |
| `choke`, before the new admission controller and codecs | 1 | Cutover p99 17 ms, worst window 55 ms, 19 refusals |
| `choke`, with them | 1 at 5% steal | Cutover p99 40 ms, worst window 520 ms, 3.4% refused |

## The limit for matching on the event loop

With [one round per commit](commit-clock.md), a round of the hot pair has about 200 entries, and more in a burst or beside a standby. That was at the limit of 256 for matching on the event loop, so
many rounds woke the matcher's thread. In `wide-makers` on an EPYC machine, that thread waited 130 µs for a core at an average wake-up, and the matching stage of the partition with the hot pair's standby had maxima of 18 to 32 ms.
Whether the waits caused those maxima was not established.

The commit "Try matching up to two steps on the event loop" raises the limit to 1,024 entries. The variants alternated every 3 s at the peak of `slice`.

| Machine | Cores of the partitions: 256; 1,024 | Median p99 of the matching stage, ms |
|---|---|---|
| EPYC, 7% steal time | 3.07; 2.81 | 2.8; 2.4 |
| Xeon, beside other light work | 2.55; 2.50 | 0.5; 0.6 |

It was not adopted: the clients' latencies showed no difference above the noise, and neither `wide-makers`, `capacity` nor the seeded tests of cutovers and overload have been compared with it. 300 simulated seeds pass.
