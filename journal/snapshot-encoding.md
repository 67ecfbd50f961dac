# Snapshot capture and encoding

## Problem

A migration copies a book of 2M orders (155 MB of pages) while it takes 200,000 commands/s. The matcher may pause for
0.2 ms, and the network may carry only 100 MiB/s. All figures are single forks on a shared, loaded 32-core AMD EPYC
virtual machine, with the `DEEP` book of `beacon-microbenchmarks`.

## Capture: an undo log of lines

The starting design froze the page table and copied a page before its first write. It was rejected on an estimate and
not built. A command writes about seven random lines, so the first tens of thousands of commands would copy nearly every
page, and need a pre-touched second copy of the book. Page addresses would also change under the matcher's code.

Instead pages never move. The matcher appends a line's old 64 bytes to a log, linked from a header in the page. The
encoder copies the live page, then applies that list. Headers carry the snapshot's identifier, so a freeze visits no page.
The encoder marks a page when it has copied it, and the matcher then logs nothing for it.

| Measurement | Result |
|---|---|
| Freeze at 2M and at 10M orders | 11 µs, 10 µs |
| 20,000 commands without a snapshot | 7.6 ms |
| The same directly after a freeze, with no page encoded | 17.0 ms |

The worst case added 0.47 µs per command, which is 9% of the thread at 200,000 commands/s.

## The cost of an open snapshot

At 1M commands/s a partition lost 15 to 25% of its capacity while a snapshot was open. Pages are aligned to 16 KiB, so
their headers shared 4 of the level 2 cache's 1,024 sets, and every write barrier missed the cache. That is also why
prefetching the headers had gained nothing.

The list headers are now in dense directory pages, which the prefetcher loads. The encoder publishes one page count, and a
barrier compares the line's index with a range. Each page has four lists, which the encoder follows in turn.

The versions ran in one JVM and alternated between intervals with and without a snapshot, whose encoder was paced to end
with the interval. That harness is not in the repository. Figures are medians of thread CPU time.

| Book, commands per snapshot | Added ns per command: before | After | Encoder, ms: before | After |
|---|---|---|---|---|
| 2M, 500,000; the change alone | 374 | 75 | 260 | 144 |
| The same with the later matcher, three JVMs at once | 330, 361, 430 | 142, 95, 104 | 257, 263, 243 | 169, 144, 144 |
| The final version, beside a running cluster test | 557 | 219 | 301 | 191 |
| 10M, 1M; the same | 553 | 169 | 982 | 681 |

What remains is mostly the copying of about three lines per command, by count, to cold log pages. Two further attempts
were not kept. Appending without a branch on the mask added 153 to 181 ns, against 98 to 143. Following the lists of 16
pages at once left the encoder at 140 to 164 ms, against 130 to 173.

## Encoding: bit-packed columns

`PageEncodingBenchmark` keeps all three options. The last column is computed.

| Encoding | Bytes per order | Encode | Decode | Transfer at 100 MiB/s |
|---|---|---|---|---|
| Raw pages | 77.3 | 15 ms | 18 ms | 1.47 s |
| LZ4 per page | 51.9 | 222 ms | 83 ms | 0.99 s |
| Bit-packed columns | 31.8 | 76 ms | 47 ms | 0.61 s |

Records are aligned to lines, so one 32-bit column of a page is one field, and most fields vary in few bits. LZ4 looks for
repeated byte strings, and links and identifiers have few. Encoding, transfer and loading overlap, so raw pages win only
above about 2 GB/s, and then by at most 60 ms. Bit packing is the only format.

Packing two values per store and scanning two columns per load then cut a whole snapshot's encoding from 101 ms to 71 ms,
and its loading from 70 ms to 62 ms. Both versions ran at the same time; the second difference is within the noise.

Two later attempts, in three JVMs each, were not kept. Rotations instead of variable shifts, without bounds checks, were no
faster. Rounding each column to whole bytes encoded in 35 to 55 ms instead of 60 to 90, and loaded in 38 to 55 ms instead of
47 to 68, but took 13% more bytes. That loses 75 ms at 100 MiB/s to gain about 35 ms of the encoder's thread.

Sending only live orders would be smaller still, but the loader would have to rebuild the index at one cache miss per
order. It was not built. The costs of sending pages: free records are sent too, random 63-bit client order identifiers
would add about 5 bytes per order, and a layout change needs a new format version.
