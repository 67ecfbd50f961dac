# Market data: follow the journal, publish absolute totals

## Problem

A level-2 book must equal the matcher's, survive migrations and the loss of a feed's disk, and start on a book of 2M orders
without delaying the outcome stream. Subscribers are anonymous, so none may cost much memory.

## Source of the book

| Option | Cost |
|---|---|
| The owner publishes levels | Work on the matcher's thread for every command, and more state to hand over at a migration. |
| The feed applies the outcome stream | The ack of a replace lacks the order's old price, so the feed needs its own index of all orders. It still needs a checkpoint to start, and after disk loss the stream is itself regenerated from the journal. |
| **Replay the journal into a `PairState`** | One journal reader and one copy of the state (155 MB for 2M orders) per followed pair. |

The third uses only what is durable, and reuses the feed's replayer. A committed entry never changes, so nothing published
is retracted. A replace starts a slice, and its order is read just before it is applied; the matcher has no hook. The
checkpoint's orders are summed 1,024 per poll, on a thread that the outcome stream does not use.

## Updates

One message per command would be identical on every feed, but is 200,000 messages/s to each subscriber of a hot pair.
Updates are therefore batched, and feeds batch differently. Each update has the absolute total of every level touched since
the previous one, including levels whose changes cancel out. It is then correct on top of any book within its range, so a
client can change feed at any sequence.

## Snapshots

A copy per subscriber would let an anonymous client allocate a whole book. The snapshot is instead read from the live
book, 500 levels per side at a time, whenever the subscriber has all updates so far. Totals are absolute, so applying
snapshot messages and updates in order is exact from the last snapshot message on.

## Memory

By object layout, a `TreeMap` entry with a boxed price and a 128-bit total takes about 120 bytes without compressed
pointers: 240 MB of a feed's 512 MB heap if 2M orders have distinct prices. `LevelTable` uses 24 bytes per level in arrays
that are usually at least half full. Encoded messages of all pairs share one 64 MiB log, into which subscribers hold an index.

## Tickers and candles

| Source of the statistics | Result |
|---|---|
| The followed book's trades | Not built. A book is followed only while it has subscribers, and its checkpoint has no trades. |
| A subscriber of the outcome stream, on the market data thread | Not built. It would send 116 bytes per outcome through a socket. |
| **A cursor in each stored stream, on the feed's thread** | Every 40 ms it reads one byte of each new outcome. Gaps are copied or regenerated as for any reader, but only once someone has subscribed. |

The statistics are immutable, so the market data thread and the thread that writes the file need no lock. A day of one-minute candles would take about 400 MB for 4,000
pairs. A pair therefore has 60 minutes and 101 quarter hours, about 12 KB, and the 24-hour window starts at a quarter hour that the message names.

The ticker of all pairs has no bid or offer. Outcomes do not determine them without an index of all orders, so one thread would match the whole venue's commands.

A state is sampled every 100 ms and encoded when its first subscriber needs it. A subscriber holds a version number per message and no bytes. The first design gave
each slow subscriber its own list of all tickers, 1.2 MB for 4,000 pairs; pages of 100 pairs with their own versions replaced it before it was built.

`tools/measure_tickers.py` has no result on an idle machine yet. With three to six runnable threads per core, its 10,000 subscriptions were refused because the book was not current.

The tool now subscribes only after all its handshakes. Before, its first connections read nothing meanwhile, which probably caused the unexplained closes.
In three runs beside `slice`, at a load average of about 60 on 32 cores, none closed. The p50 and p99 ages were 186 and 568, 105 and 326, and 120 and 446 ms,
at 158,000 to 186,000 messages/s.
I assumed that sending starved the book: a round applied about 500 changes and then wrote to 256 sockets. The books now come first, and a book without subscribers of its updates encodes none.
Neither gain was measured, and the refusals continued. In the one run that showed their time, the book had not loaded within `timeout_seconds`, so the tool now waits for it first.

### Writing at once

The runtime defers a client's write to a queue that takes four fifths of a saturated thread. The topics filled that queue with all 10,000 connections, so a message aged in it, and
the book got a fifth of the thread although it came first. A connection is now written when its turn comes, with the newest sample. One run each beside `slice` on a 32-core Xeon machine:

| Version | Other work | Messages/s | p50 age | p99 age |
|---|---|---|---|---|
| Deferred writes | Load average 84 | 125,682 | 236 | 851 |
| Written at once | Builds suspended, other clusters running | 151,480 | 59 | 122 |

The other work differed, so these runs overstate the gain. One thread's 100,000 writes a second remain the limit. Beyond it, subscribers get fewer messages, not older ones.
