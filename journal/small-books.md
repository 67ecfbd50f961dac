# Small books

**State:** designed, not built. The figures are computed from the layouts, except the 128 and 400 KiB of
`PairStateTest.shouldKeepABookOfOneOrderSmall`.

**Problem.** Each of a pair's eight tables takes a 16 KiB page for its first record, so a book of one order takes 128 KiB. Retained empty
levels raise that to 400 KiB. Each state also has about 11 KiB of prefetch arrays and an 8.5 KiB entry buffer, which no budget counts.

| Option | One order | Objection |
|---|---|---|
| Pages of 512 bytes for every book | 5 KiB | A header line per page adds 14% to the large book, and its page array leaves the cache |
| A second matcher for small books | 1 KiB | The rules would be written twice |
| Pack an idle pair's non-zero lines, and unpack at its next entry | 2 KiB | An access revision wakes every pair at once, so each partition, feed and replay needs an eviction policy. A pair with one order a second gains nothing. |
| **A shorter first page** | 3.75 KiB | Addresses change when it grows |

## A shorter first page

- The allocator splits pages into aligned blocks of 256 bytes to 8 KiB, and merges free buddies. Line indexes and `getAddress` stay as they are.
- A pool starts with 256 bytes, and the tree with 2 KiB: its header, one leaf, and two nodes for a split. A hash index starts with two buckets,
  so its bucket count becomes a field.
- Handlers hold addresses during an entry, so a block doubles only between entries. Before a group of entries, each table grows until one entry
  fits, and the group is limited to the entries that fit. An entry adds at most one session, order and segment, and three tree nodes. Growth
  clears `PriceTree.pathKey`, and the index's `searchedLocator` and `foundIndex`.
- Once any table needs a whole page, all get one and the checks stop. The large book pays one branch per group, and no byte per order.
- A small book retains at most a quarter of its segment capacity as empty levels on each side. It allocates no prefetch arrays.
- A freeze copies a small state into whole pages and rehashes its indexes, so it needs no undo log, and the snapshot format is unchanged. A loader
  shrinks a state whose tables all have one page.

`MemoryBudget.computeMaxOrderCredits` and `getReusableRecordCount` assume that a page's unused records are already allocated. Both must count
a block's capacity instead, and `FullPartitionTest` must show that small pairs still trade on a full partition.
