# Commands whose time grew with the book

## Problem

A fill-or-kill check visited every order within its limit, so 300 of them stopped a book of 2M orders for over 30 s. Cancelling
400,000 orders stalled the pair for about 200 ms. A one-sided mass cancel, a session's end and `GATEWAY_LOST` visited orders or
sessions that they did not change.

## Fill-or-kill

The rule had to stay, because version 1 journals replay through the same code. The check needs three sums: the book within the
limit, the taker's own orders within it, and the quantity ahead of the taker's first own order. They can exceed 64 bits.

The sums only end a visit early, after 512 orders. They never decide that an order fills, so an outcome does not depend on when
they are computed. Levels and the tree's inner slots have sums. A level of over 1,024 orders has segments with their own sums;
the segment's index replaced the order's copy of its `accountId`, so an order still takes 64 bytes.

Times are nanoseconds per command, for variants that alternate in one JVM on a 4-core virtual machine. Compare only within a
cell. The first variant of a run had an advantage of up to 10%, found later, so each cost here is overstated by up to that.

| Attempt | Without sums → with | Kept |
|---|---|---|
| Each node holds its own sum; recompute at 1,024 stale leaves | `SPARSE` 576 → 1,994 | no: a recomputation read all siblings |
| The parent's slot holds the sum | `SPARSE` 485 → 1,056 | yes |
| Recompute only for a query | `SPARSE` 887 → 1,074 | yes |
| A tree of own levels for each account of over 32,768 orders | 50 accounts, 2M orders: 235 → 888 | no; it is in 279e8ac |
| That tree only after a check needs it | The same book: 285 → 353 | yes |
| The stale flag in the level instead of the leaf's last line | `DEEP_LOGNORMAL` 0.94 and 0.97 of the time | yes |
| Prefetch the segment | 1.03 and 0.98 | no |
| No sums until a book has had 8,192 orders | `SMALL` 0.88 to 0.99, median 0.91 | yes |

The eager tree was the worst guess. It passed the benchmark with 60,000 accounts and was on main for 11 minutes, although
`capacity` and `choke` have only a few dozen accounts. Both lazy choices move work to a book's first large check: 54 ms for 2M
stale levels, and 60 ms to index 200,000 own orders, each with cold code. A matcher that gets small batches therefore
recomputes a large tree's sums ahead. The index has no such remedy, and repeating the search for an account's first order in a
long level can still visit that account's orders.

`slice` and `venue-local` then had one call of the matcher of 70 to 115 ms in about every second run, on the owner and the
standby at once. Their largest ordinary fill-or-kill orders take about 600 resting ones, so they passed the fixed 512 and could index
a dominant account for an order that was going to fill; no stack confirmed this. The visit now continues for as long as each 512
orders halve the missing quantity. An order that takes over about 1,000 others still builds the index.

That guess was wrong: the scenarios' orders are almost never that large, and `venue-local` still had a worst window of 75 ms (median
of 3). A log of two `slice` runs showed visits of 392 to 467 orders that then filled, probably across runs of the taker's own orders,
which halve nothing. Skipped own orders now end a round only after 8,192. `venue-local` then had 14 ms (median of 5).

## Mass cancel and lists

A faster cancel was not built: 400,000 reports also have to pass the publisher and one gateway thread, ahead of other traders'
acks. Instead the entry stores its sequence for the account's side or the session. An order is cancelled if its `orderId` is
below that, which needs no write to the order. A list flips one parity bit. The reports follow in `CONTINUE_SCANS` entries of
1,024 steps, with one such entry in flight, so they follow the journal's round trip without a rate setting.

Completing an account's scan before its next command would have been simpler, but a maker quotes again at once. Only the
orders that a command names, crosses or needs for a limit are reported early. A list of all orders still completes the scan.

| `mass-cancel`, one run each | p99 of the seconds with the three cancellations, ms | Worst window, ms |
|---|---|---|
| Pending reports | 6.6, 6.9, 5.4 | 50.2 |
| Also separate generator threads for the sessions that reconnect | 6.1, 10.0, 5.0 | 34.0 |

The worst window is the 8,000 simultaneous reconnects, on every pair. In the first run the generator's own send lag was 35 ms
there, and in the second 1.3 ms. Spreading the reconnects over time would have hidden the gateways' share, so they stay
simultaneous.

## Removing the remaining stalls

The round length for own orders only hid the account index, and five cases still grew with the book.

| Case | Before | Change |
|---|---|---|
| A large account's first long fill-or-kill check | 60 to 200 ms | No index. The check reads the account's list, in budgeted steps, once its visit has cost as much. Rules version 2 kills an order that needs over 4,096 others if its account has over 4,096 too. |
| A fill-or-kill order that only cancelled orders could fill | The whole book, for each order | The same limit applies while a scan is queued |
| The first check of a sparse, saturated book | 80 ms | A tree of over 32,768 levels updates its sums eagerly. `SPARSE` took 1.07 of the time, in one run. |
| A list, or an order at a limit, during a scan | The whole scan, and for each repeated list | It gets the entry's 1,024 steps. A list is then rejected as `REPORTS_PENDING`. |
| An order that crosses 400,000 cancelled orders | 167 and 197 ms | Still like a sweep: 97 and 116 ms |

The alternatives were rejected on estimates, and not built:

- An index that is built in steps frees the other pairs, but its own pair still waits for all of it, and it does not see cancelled orders.
- A limit on every fill-or-kill order needs no sums at all, but would kill a small account's large order that the book can fill.
- A count of open orders per session and side would let a list be acknowledged at once. The ack would then precede the `CANCELLED` reports, and a second
  list would still have no bound.
- A crossing order cannot skip the cancelled orders without an index of them, and a book built from the outcomes would be crossed.

Prefetching one order ahead helps the walks. With 400,000 of 2M orders, in ms, two runs each beside other work:

| Version | Scan | Crossing cancelled orders | Sweep |
|---|---|---|---|
| Before | 116, 93 | 197, 167 | 159, 151 |
| Segments and stores ([fifth round](matcher-speed.md#fifth-round)) | 106, 103 | 121, 138 | 128, 106 |
| Also one order ahead | 83, 59 | 116, 97 | 133, 93 |

A check that reached the limit took 1.9 ms on `SPARSE`, because each level was searched from the root. Searching the current leaf first made that 0.6 ms, on
another machine. One term still grows with the book: after a change, a check adds up the level's segments, which is 2,000 for 2M orders at one price, and
more if cancels have thinned them.

The sums were first read after 128 visited orders. An ordinary order that takes 400 would then pay for recomputing all stale levels, 1 to 11 ms the
first time. The check now first visits one more order per stale level, up to 1,024 in all.
