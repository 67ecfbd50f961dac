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

The worst case adds 0.47 µs per command, which is 9% of the thread at 200,000 commands/s. Page headers are not
prefetched, which is the next thing to try.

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

Sending only live orders would be smaller still, but the loader would have to rebuild the index at one cache miss per
order. It was not built. The costs of sending pages: free records are sent too, random 63-bit client order identifiers
would add about 5 bytes per order, and a layout change needs a new format version.
