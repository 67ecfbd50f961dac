# Small books

**Problem.** Each of a pair's eight tables took a 16 KiB page for its first record, so a book of one order took 128 KiB. Retained empty
levels raised that to 400 KiB. Other allocations per copy were nearly as large, and most were in no budget.

| Option | One order | Objection |
|---|---|---|
| Pages of 512 bytes for every book | 5 KiB | A header line per page adds 14% to the large book, and its page array leaves the cache |
| A second matcher for small books | 1 KiB | The rules would be written twice |
| Pack an idle pair's non-zero lines, and unpack at its next entry | 2 KiB | An access revision wakes every pair at once, so each partition, feed and replay needs an eviction policy. A pair with one order a second gains nothing. |
| **A short first page** | 3.75 KiB | Addresses change when it grows |

Only the last was built; the other figures are computed from the layouts.

## A short first page

- The allocator splits pages into aligned blocks of 256 bytes to 8 KiB, and merges free buddies. Line indexes and `getAddress` are unchanged.
- Handlers hold addresses during an entry, so a block doubles only between entries. A pool that could not hold one more entry's records sets
  a flag, which ends the group of entries. An index is half as long as its pool, and is rehashed.
- A freeze expands each short page to a whole one, so it needs no undo log, and the snapshot format is unchanged. The loader shortens it again.
- A side retains as many empty levels as the book has ever held orders at once, up to the earlier 2,048.

## What each change saves per copy

| Change | Before | After | Source |
|---|---|---|---|
| Short pages, one order | 128 KiB | 3.75 KiB | `PairStateTest` |
| Empty levels, after 50,000 prices | 400 KiB | at most 4 KiB | `PairStateTest` |
| Prefetch arrays only from 64 KiB of state | 14 KiB of heap | 0; the state's other heap is 4.6 KiB | Computed; `PairStateTest` |
| One buffer per thread for entries on the heap | 8.5 KiB | 0 | Computed |
| `HashHistory` grows with the log | 4 KiB of heap | 16 to 32 bytes per 512 entries | Computed |
| Few retained outcomes are in parts of 16 records | 58 KiB | 1.8 KiB per 16 outcomes | `RecordQueuePartsTest` |

## What failed

- The design limited each group to the entries that fit, and gave all tables whole pages together. A large book of one session would then have had
  groups of two entries until that point. The flag costs one load per entry, and lets each table grow alone.
- An index that grew with its own key count made a loaded state's bytes differ from a replayed one's, because a replayed index does not shrink.
  Its length now follows the pool, and a rehash inserts in the order of the records.
- A rehash and fewer empty levels change a snapshot's bytes, which `ReleasedSnapshotTest` compares with those of 0.3.0. The layout therefore
  starts with matching rules 4.

## Costs

- On a partition that is within half of its reserve, a book takes orders only while it has unused records. A small book now has few.
- A book that never holds many orders, but uses many prices, adds and removes more tree levels. With 20 orders on 375 prices per side, the speed
  ratio to exchange-core fell from 1.26 to 1.21. With 100 orders on 30 prices it stayed at 1.3. [Funds](funds.md#speed) has the larger books.
- A freeze or load of a small book uses up to 128 KiB until it ends.

## Thousands of small books at the memory limit

One order per round on each of 4,000 pairs ended two partitions of 256 MiB with `OutOfMemoryError`. Each fix exposed the next cause.

| Failure | Cause | Change |
|---|---|---|
| Order 36 | A pair with one waiting entry took a chunk of 34 KB, and its journal writer another | Above a threshold, short entry queues use parts of chunks. Parts divide batches, so they are not used below it. |
| Order 128 | All books grew in the same round, by far more than the reserve | Standbys are dropped many at a time, which alone did not help. The budget also keeps 32 KiB per book free. |
| A restart with full books | Outcome chunks took 43 MB of a share of 24 | Long queues also use parts above three quarters of the share |

The books now stop at 128 orders each, and survive the restart of a partition and of the cluster. With 16 KiB per book they reached 224, but 600 pairs in 64 MiB then
failed at order 225, where a book doubles to 129 KiB. With 32 KiB, that case survives the growth but not a partition's restart.

## 600 books in 64 MiB

The guess was that the allowance was still below the largest step. It was not: the largest measured step is 36 KiB, and the books that were reloaded took
half of their share. `SmallBooksMemoryTest` adds up the pools instead, and showed two causes.

| Cause | Evidence | Change |
|---|---|---|
| The matcher's results had a fixed pool of 5.4 MiB that no share covered, and one round could add them all to the retained outcomes before any was trimmed | With a limit of 16 MiB, the pools had 18.9 to 19.7 MiB | Both are an eighth of the outcomes' share. The pools then had 14.1 MiB. Above 464 MiB, the reserved pool has its former size. |
| The first 64 books had no growth allowance, although a small partition's reserve does not cover them | 70 equal books in 16 MiB grew beyond the budget in one round, and each partition dropped an owned pair | Every book is charged 1.5 times its size, up to 48 KiB |

Replays of unknown size can still exceed the budget together. The matcher then takes one turn per round, so the partition drops copies as fast as others grow.

On real processes, 600 pairs in 64 MiB and 4,000 in 256 MiB now list and cancel every order after a partition's restart and the cluster's. The larger allowance costs capacity when all
books are equal: they stop at 256 orders instead of 448, and at 105 instead of 128.
