# Journal storage: one write-ahead log, rewritten by pair

## Problem

A replica must sync once for all its pairs, because the disk manages about 24,000 syncs/s in total. That interleaves the
pairs in records of a few entries. It must also serve one pair's history at 5M entries/s, keep bounded memory for days,
and restart in a time that does not depend on the history.

## Options

Only the third was built; the figures for the others are estimates.

1. **Read from the log, with an index entry per record.** At 3,000 entries/s per pair a record holds one or two entries,
   so a reader makes a system call per two entries, and the index is a tenth of the data.
2. **Read from the log, with an index entry per pair and segment.** One pair of 40 at 5M entries/s means scanning 13 GB/s.
3. **Never read the log except at startup.** Keep unarchived entries in memory, and replace each closed segment with a file
   that is sorted by pair. Compression was required anyway, so the rewrite costs no additional write.

## Choice

The third, with these consequences:

- An archive file holds only committed entries; the uncommitted tail travels in its state section. No file therefore
  overrides another, each pair's ranges ascend, and a binary search over file indexes replaces an index in memory.
- The newest archive file is the restart checkpoint, and archived segments are reused, so the steady state writes no zeros.
- A start archives the segments that it replays before it answers. After a failed sync their bytes may exist only in the
  page cache, where they pass every checksum.
- The cost is memory (one to six segments), and that slow archiving eventually refuses appends.

A damaged archive file is rewritten from the peers in place. Discarding everything after it, as for a damaged segment,
was rejected: the damage is found at an arbitrary time, perhaps while a peer is rebuilding, and would then make two disks
lose recent data at once.

## Measurements

The machine was oversubscribed throughout (load average 29 to 60 on 32 cores), so no change below has a measured gain of
its own. `docs/journal.md` has the best and worst runs.

| Version | Load average | 320,000/s, 40 pairs: p99 per window | 2M/s, 1 pair: p99 | History read at 320,000/s |
|---|---|---|---|---|
| Java LZ4, serial collector | 29 | 2.1 to 19 ms | 4.6 to 7.0 ms | 2.2M to 3.8M/s |
| Native LZ4, serial collector | 39 | 3.1 to 17 ms | | 2.0M to 3.9M/s |
| Native LZ4, ZGC | 39, falling | 1.3 to 14 ms | | 5.5M to 7.7M/s |
| Staggered segment closes, 3 runs | 34 to 39 | 5.3 to 15 ms | 51 to 208 ms | 1.7M to 4.1M/s |
| Larger overdue background steps | 57 to 61 | 5.5 to 13 ms | 30 to 106 ms | 1.3M to 3.8M/s |

The guess that decompression limited history reads was not confirmed: the native codec changed nothing under load, and the
same code read twice as fast minutes later. An offered 4M/s committed 2.0M to 3.5M/s. The tail at 2M/s was worse in every
run after the first; whether the load or one of the changes caused that is open, and needs a quiet machine.

Not tried: syncing on the event loop. It would save two thread wake-ups per batch, but would stop reads and heartbeats
for the length of each sync.
