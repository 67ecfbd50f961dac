# Feed storage

## Problem

A feed must store 2.5M outcomes/s (290 MB/s raw) of 400 pairs, on a disk that the journal may share. It must never serve a
wrong outcome, although it does not sync before serving.

## Layout

A file per pair would mean 400 open files and 400 small writes per interval. All pairs therefore append to one segment.
A block names its pair and range under its checksum, and the content of a range never changes, so any intact block is
right, whatever power loss did around it. The index is only a hint. It costs 12 bytes of memory per block.

## Encoding

`FeedBenchmark`, blocks of 512 outcomes of synthetic cancel-heavy flow from 6,000 sessions, four runs on a loaded 32-core VM:

| Encoding | Bytes per outcome | ns per outcome |
|---|---|---|
| Raw | 116 | |
| LZ4 | 46.9 | 194 to 207 |
| Columns of differences | 41.7 | 57 to 67 |
| Columns, then LZ4, with the checksum (chosen) | 21.2 | 111 to 134 |

Columns give LZ4 long runs and a third of the input, so both together are smaller and faster than LZ4 alone.

## A slow disk

The first version skipped all writes for 1 s when its queue of 1,024 blocks was full. At 3M outcomes/s, one stall lost
3.1M of 24M outcomes to regeneration. With 2,048 blocks, and skipping only until the queue is half empty, three runs lost
0, 1.2M and 0. The two changes were not measured separately.

The first version also paused regeneration while the queue was half full. A simulated disk with 2 s syncs showed that a
reader then waits for the disk, although its outcomes need none. Now only read-ahead waits.

## Regeneration

- **Fill every gap before continuing.** Not built: live subscribers would wait for a replay of the whole history.
- **Stream a replay directly to its reader.** Not built: a session chain is read backward, and thousands of sessions
  resume at once after a gateway fails.
- **Regenerate on demand into the store.** Chosen. Readers share the result. The cost is that a subscriber who reads old
  history pushes other segments out of retention.

A gateway repeats an unanswered request after 200 ms. Restarting the read each time would never finish a long chain, so
an identical request keeps the progress of the first.
