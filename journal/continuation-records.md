# Records that can grow

## Problem

An entry has 68 bytes and a resting order 64, and both are full. Text identifiers, trigger prices, expiry times, display quantities, mass quotes and holds all need more.
A plain order must keep its entry, at most 88 bytes at rest, and 0.97 times the matcher's rate. A command must never be half applied, whichever component cuts the log.

Order types had a second problem. The matcher compared ranges (`orderType >= MARKET` meant unpriced), and FIX and REST had `default` branches, so a new type would have compiled and been misreported.

## Order types

`OrderTerms` splits the stored byte into pricing, time in force and flags, by one exhaustive switch. The matcher tests bits of masks that it derives from that switch, and FIX and REST switch over the parts.
The byte itself stays, because journals and clients hold it. It has one unused value, and no planned feature needs that: a trigger, an expiry and a display quantity are optional fields of a limit or market order.

## Entries: options

| Option | Why not, or why |
|---|---|
| Entries of variable length | 48 files compute an offset from a sequence. Every journal format, queue and codec would change. |
| Continuations after the command, and every cut at a command's boundary | The sequencer's pacing, the writer's frames, a replica's segments, a takeover's choice of a log, a seal, a read, an archive file, a backup and the matcher's slices all cut a log today. Each would need the entries' content, which the journal does not interpret, and one missed case would apply half a command. |
| **Continuations before the command, which is the commit record** | Only the matcher knows about them. It holds them as pending state, and the command consumes them. Any other entry discards them. |

With the third option a log can still physically end between a command's records, as a write-ahead log can end inside a transaction. That prefix yields no outcome and changes no order. The next entry is then a `SEAL`
or an `EPOCH_START`, which discards it, and the gateway resends the whole command. A snapshot that falls between the records contains the pending ones, and the state hash covers them.
The command counts its continuations, so a defect that separates them gives the rejection `INVALID_CONTINUATION`, never an order without its field.

A continuation repeats its command's gateway, session, account and request sequence. Code that scans entries for sessions stays right, the entry codec stores the repeats in a few bytes, and 32 bytes remain for the content.
A text of 36 characters fits in them at 7 bits each.

## Outcomes: options

| Option | Why not, or why |
|---|---|
| A new outcome type | Several consumers treat every unknown type as an order report, and so may the programs of users. |
| Continuations as ordinary links of the session's chain | A client of 0.5.0 verifies the chain, so it would have to receive them, or the gateway would have to rewrite `previousSessionSequence`. Deliveries of one outcome would then differ. |
| Text only in the ack | A session that resumes elsewhere, or lists its orders after a restart, has no ack. |
| **`CONTROL` outcomes before the extended one, which holds their distance** | Consumers already skip `CONTROL`. The public chain is unchanged, and the three internal chain readers follow the distance. The gateway joins the records, so no client sees a part. |

The documents promise that a taker's fill directly follows the maker's, and the sink relies on that. Both continuations therefore precede the maker's fill, which is why the link is a distance and not a flag.
The only free bits of an outcome were the upper 7 of `cancelOnDisconnect`. That has a cost: the WebSocket encoder compared the byte with 0, and would have reported the flag for every order with a text. A user's program can have the same
comparison, but meets such an outcome only after its account has used a text.

## The side table

One free bit of an order says that `OrderFieldTable` has a record of it. The table has one line for each order and continuation type, and a hash index by `orderId`, so it also serves a taker that is not in the book.
A table with the order's own index would need no hash, but one order with a text would then double the memory of all plain orders below it. The pages count towards the book's size and limit like those of price levels.

A text's number is a hash of it, which the gateway computes. The existing index by `clientOrderId` then finds an order by text, and every reader that shows only numbers has one. A command with a text must also match the stored text,
so a collision can reject an order but never cancels the wrong one.

## What the next fields need

| Feature | Design |
|---|---|
| Trigger price, expiry, display quantity | One type `ORDER_TERMS` with these three words and one of flags, such as the trigger's direction. It is an order field, so the side table stores it and every report repeats it without further code. Stops and expiries need their own heaps. An expiry uses `DeadlineExpiry`'s rule of preceding any later entry. |
| Cancel and replace by `order_id` | A type whose first word is the `orderId`. It also needs an index from `orderId` to the order, which does not fit in 88 bytes. Try the gateway's or the client's memory of the number first, with the `orderId` as the check that scoped entries already have. |
| Idempotent retry | A flag in `ORDER_TERMS`, and a bounded table of ended orders by number, with a digest of the command. |
| Mass quote of 100 levels | A command with a type that may repeat: one record for each level, with its number, price and quantity, and one more for a text. That is at most 200 of the 254 continuations. The pending levels go in a paged table, because chunk 0 of a snapshot holds 1 KiB. The ack does not repeat them. |
| Holds | A type `HOLD` with the account log's identifier and the amount. It is an order field, so each fill and cancellation carries the hold that it settles. The account log's own entries use the same framing. |

A new order field touches the schema, `Continuations`, its rule in the matcher, `CommandFields`, the binary decoder and encoder, and five classes of the Java client.
That is 11 product files for the binary protocol. WebSocket, FIX, the exports and the sink need an estimated 2 more each, so a field on every surface exceeds the target of about 12. The gateway's queues, the links, the journal, the feeds, snapshots and resumes need no change.
The field lists of JSON, the exports and the sink are not generated yet. They have no optional field, so a generator would have had no input.

The catalog's log and FIX's session log keep their own framing. Both are stored formats that already end a transaction with a flag in its last entry, so sharing code would only add a format version.

## Checks

- `ReferenceComparisonTest` gives random journals valid, repeated, foreign and cut continuations, and restores snapshots between any two records.
- In the random simulation, two thirds of the seeds give two thirds of their orders a text. Each trader checks that every report has the text of its number. The history check rebuilds each command with its continuations, and no replay yields `INVALID_CONTINUATION`.
- `ContinuationTest` requires that a `SEAL` and a takeover's `EPOCH_START` have directly followed a continuation.

The first simulated order failed that check: a gateway drops a pair's reports until the login's first ack there, and the ack's own continuation precedes it.

| Mutation | First detected by |
|---|---|
| `timeout-splits-command`: the sequencer puts an entry between a command's records | Seed 1, the trader's check |
| `snapshot-omits-continuations` | Seed 5, the state hashes of a migration |
| `resume-skips-continuations` | Seed 1, the trader's check |

The first mutation was at first missed in 400 seeds, because it changed a method that commands had stopped using. A mutation that still applies is not proof that it still matters.

## Speed

`BeaconDriver` of 0.5.0 and of this build ran in one JVM, in alternating intervals of 50,000 commands. Each figure is one run's median ratio of their thread CPU times, as a rate against 0.5.0 with plain orders.
The machine's load average was 50 to 270 on 32 cores, and it has no instruction counter. Five runs of 0.5.0 against itself gave 0.97 to 1.05, with a median of 1.03, so the figures cannot resolve 3%.

| Plain orders | Runs | Median | Lowest | Highest |
|---|---|---|---|---|
| `SMALL` | 9 | 1.00 | 0.95 | 1.02 |
| `LOGNORMAL` | 6 | 0.99 | 0.95 | 1.11 |
| `DEEP` | 6 | 0.99 | 0.91 | 1.03 |

A plain command adds two or three predictable branches on bytes that it has already loaded. Its entry and its order record are unchanged, and an unused side table has no page.

| A text in every command (`-Dtexts=true`) | `SMALL`, 3 runs | `DEEP`, 2 runs |
|---|---|---|
| On the general path, which copies each entry | 0.38 to 0.42 | |
| With a loop for routine commands with continuations | 0.47 to 0.52 | 0.25 |
| Also remembering the last record of the side table; dropped | 0.49 to 0.51 | |
| Also prefetching the side table, and no price level for a continuation | | 0.40 to 0.44 |

The target for text identifiers is 0.7, which this misses. Such a command reads two entries, writes two outcomes, and changes a second hash table. These costs are not measured separately.
The next things to try are the table's record index in the order, which needs 32 bits that the order lacks, and no continuation on the ack of a command whose gateway already has the text.

A gateway charges a credit for each entry, because an owner measures its rate in entries.
