# Book layout

## Problem

A pair needs at most 80 bytes per order, prices anywhere in 63 bits, no pause that grows with the book, and a state that
another thread can copy. The speed target is twice exchange-core's order book.

## Choices

| Part | Choice | Rejected on estimates, not built |
|---|---|---|
| Order | One 64-byte line. Side, type and self-trade prevention share a word with the 56-bit `orderId`. | Separate hot and cold records: a second miss per command. |
| Levels | Key, first and last order in the leaf of a B+ tree with 512-byte nodes. | A radix tree or price array: hundreds of bytes per order when prices are sparse. |
| Order index | Extendible hashing by page. A 64-byte bucket has 12 tags and 12 indexes. A split rehashes about 2,300 keys. | Linear probing with stored hashes: about 14 bytes per order instead of 10. Chaining: no room for the link. |
| Account | In the record of its first session. | Its own record: one more miss. |
| State hash | A sum of order hashes, and a linear form per session, so an update is two multiplications. | Hashing neighbors to cover priority: extra loads. A running hash of priority losses covers it instead. |

With a uniform hash, all pages of an extendible table split at about the same time and its load factor swings by a factor
of two. The directory position is therefore skewed, which spreads the splits. A test holds the total under 80 bytes per
order from 100,000 to 500,000 orders. The hash is keyed by a secret seed, because a client that could predict it could
force one page to split repeatedly.

## Speed

Each version ran next to its predecessor on a shared virtual machine with a load average of 20 to 28 on 32 cores. The
figures are nanoseconds per command, best and median of 12 intervals of 500,000 commands. The same code varied by up to
40% between runs, so only a row's own pair is comparable.

| Change | 1,000 orders | 2M orders |
|---|---|---|
| Use the prefetch pass's lookups in the command, instead of repeating them | 159, 210 → 149, 168 | 346, 375 → 314, 425 |
| Cache level addresses, keep up to 512 emptied levels per side, prefetch a level's last order | 207, 226 → 151, 184 | 344, 453 → 277, 296 |
| Huge pages for off-heap memory | not run | not isolated |
| Higher JIT inlining limits | 153, 172 → 156, 173 | not run |
| Compile each command separately | 153, 172 → 152, 168 | not run |

The first profile put the most samples in the dependent loads of hash lookups, so the first change was expected to
gain much more. It moved that work without removing much. The second profile showed the tree: with 1,000 orders on 750
prices, many commands created or deleted a level. The second change cut the share of tree searches from 20% to 3%.

## What remains

The small book's profile is now flat. Beacon does work there that exchange-core's book does not: it filters duplicates by
session, maintains account lists and a state hash, and writes a 116-byte outcome per command. The lookup passes take 18%,
and converting indexes to addresses takes 9%.

A cancel in a deep book reads seven uncached lines in three dependent steps: two buckets, the order and its session, and
the neighbors. The prefetch passes overlap these within a batch. [Matcher and replay speed](matcher-speed.md) has the
later changes, which also prefetch the tree and replace the table of emptied levels, and the comparison with exchange-core.
