# Compact entries

## Problem

An owner sent 204 bytes per command to the journal, and a link between machines carries 40 to 70 MiB/s. Most of an entry's
68 bytes are zero or repeat the previous entry.

## The codec

Ten values follow one 4-byte header of lengths, so no branch depends on the data. The entries of `JournalBenchmark`, with
6,000 random sessions, take 16.1 bytes. Times are ns per entry, the best of 60 rounds in each of two JVMs on a contended host.

| Variant | Encode | Decode |
|---|---|---|
| Checked accesses and a cursor object | 20, 48 | 19, 29 |
| Checked accesses and a loop over an array of values | 30, 27 | 21, 23 |
| Unchecked accesses and the loop | 24, 19 | 18, 15 |
| Unchecked accesses and the cursor object | 21, 23 | 12, 16 |
| **Unchecked accesses and tables of lengths** | 17, 15 | 18, 22 |

## Where to use it

`JournalBenchmark` with 4M entries/s on one pair and two followers; three replicas share one disk. One run per row. CPU is
user + kernel, in percent of a core. Each row adds to the previous one.

| Variant | p50, ms | Writer | Busiest replica's event loop | Archive thread |
|---|---|---|---|---|
| Fixed entries | 1.7 to 2.2 | | | |
| Compact archive blocks | 2.1 to 2.5; 1.6 to 2.0 in another run | 24 + 33 | 26 + 34 | 49 + 19 |
| Compact links, with the first codec | Fell behind, at 3.1M to 4.3M/s | 61 + 8 | 64 + 13 | 42 + 15 |
| The last codec | 2.8 to 3.0 | 42 + 14 | 53 + 22 | 41 + 19 |
| Compact log, encoded again by the replica | 1.5 to 1.9 | 43 + 12 | 62 + 24 | 43 + 19 |
| **Log written as received**, with the [new commit path](commit-path.md); three runs | 1.5 to 2.0 | | | |

I expected the writer to save CPU. Over loopback it does not: encoding costs what the kernel saves, and serving readers costs
the replica more. The gain is a quarter of the bytes on the network and the disk, so replicas store and serve the compact
form too. Memory keeps fixed entries, because reads and truncations address single ones.

Not tried: dropping the byte columns that are constant in a frame. It should be several times cheaper, at about 26 bytes.
