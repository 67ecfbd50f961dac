# Funds

**Problem.** An account without money could buy any amount. A check in front of the gateway needs a durable write per order, and its own ordering and resume.
So allowances are part of each pair's state ([rules](../docs/funds.md#rules)). The rejected options below were compared on paper, and not built.

| Question | Decision | Rejected |
|---|---|---|
| How a transfer travels | As a client command, so it has an order's routing, resend, resume and cost | The admin API, which needs a coordinator for each grant |
| Where an allowance is | Its own 64-byte record, found through a direct-mapped cache | The session's record is full, and a grant can precede the account's first session |
| What an order stores | Nothing. Its reservation follows from price and remaining quantity, because fees come out of the proceeds. | A fee in quote for buyers, which a change of rate would alter |
| Funds of a mass cancel whose reports are pending | The account's scan runs first, but only for a command that needs those funds | Totals per account and side miss the cancellations of one session |
| Overflow | A grant keeps each asset's sum below 2^63, so no other operation can overflow | 128-bit balances do not fit in an ack |
| Repeats | The last 4,096 results per issuer, about 300 KiB | All results grow without bound for a venue that funds each order. Only the last allows no pipelining. |
| Turning the check on with resting orders | They are cancelled | If the matcher refused, the catalog would show a check that the pair lacks |
| A market buy by quote amount | A new order type | Earlier rules would ignore an amount in a spare field, and spend more |
| Fee rounding | Down, for each fill | Rounding up takes a whole lot from a one-lot buy. With a carried remainder, a client could not compute a fill's fee. |

## A restore

`EPOCH_START` already had `historyBreak`, but that stays set for ever. It now also has the group's disk or acceptance generation, and a rise stops the pair.
The first version missed a log that had lost `FUNDS_RULES` itself: its `EPOCH_START` precedes the check, so it applied grant 1 again. An independent model-run check found that.
The entry now has the time of the command that turned the check on.

Two further gaps each had a failing test. A surviving copy of the catalog was ignored, with its `funds_check`, if its other settings contradicted the log's. The check is now always imported.
An owner that kept running through `declare-lost --accept-data-loss` went on transferring until its next epoch. A new entry type fixed that, and was removed again when writers began to end their epoch
on disks of a higher generation. Voiding the promises on the replicas was rejected, because the owner may hold the only copy of committed entries.

## Speed

`AlternatingBenchmark` on a loaded 32-core machine, with the builds running at the same time. Each cell has the speed ratios to exchange-core of three runs.
"Before" precedes [short pages](small-books.md) too.

| `book` | Before | Check off | Check on |
|---|---|---|---|
| `SMALL` | 1.14, 1.26, 1.29 | 1.23, 1.28, 1.29 | 0.97, 1.02, 1.05 |
| `SMALL_MANY_ACCOUNTS` | 1.00, 1.07, 1.08 | 1.05, 1.07, 1.08 | 0.82, 0.84, 0.85 |
| `DEEP_LOGNORMAL` | 3.12, 3.16, 3.32 | 2.93, 3.06, 3.32 | 2.75, 2.87, 3.09 |
| `DEEP` | 3.22, 3.50, 3.66 | 2.99, 3.00, 3.04 | 2.47, 2.83, 3.01 |

The `DEEP` row is inconclusive: with the check off its ratio fell, but so did its time per command, from 185 to 236 ns to 163 to 200 ns. Four further runs of each gave
3.24 to 3.64 before, and 3.20 to 3.47 with the check off.
`SMALL_MANY_ACCOUNTS` first had 0.70 with the check, because its 4 MiB of allowances turned on the prefetching of a book that fits in the cache.

With auctions and the fee in each fill, the same comparison gave the following. "Before" is now the commit before the funds check.

| `book` | Before | Check off | Check on |
|---|---|---|---|
| `SMALL` | 1.26, 1.27, 1.30 | 1.20, 1.23, 1.23 | 0.99, 1.02, 1.07 |
| `SMALL_MANY_ACCOUNTS` | 1.05, 1.11, 1.12 | 1.06, 1.07, 1.12 | 0.85, 0.86, 0.90 |
| `DEEP_LOGNORMAL` | 1.33, 1.45, 1.50 | 1.43, 1.52, 1.52 | 1.20, 1.32, 1.34 |
| `DEEP` | 1.35, 1.58, 1.63 | 1.41, 1.43, 1.67 | 1.25, 1.29, 1.30 |

### Both releases in one JVM

Those ratios compare separate JVMs through exchange-core, and one book's runs differ by 20%. They cannot resolve 3%, and gave 0.91 for `DEEP`. A temporary driver therefore loaded
`BeaconDriver` of 0.3.0 and of this release with separate class loaders. The copies applied the same stream in shuffled intervals of 100,000 commands, and each run reported the median ratio of 80 intervals' CPU times.
[The results](../docs/matcher-performance.md) show a cost of 2 to 3% with the check off, with no change to the matcher.

An experiment skipped the check for a [short page's growth](small-books.md) after each entry. It had a mean of 0.99 against 0.98 on `SMALL_MANY_ACCOUNTS` in ten runs, which is within their spread. It was not kept.

## Comparison with the reference matcher

The reference's side was written from the rules alone. Random journals showed three differences. The reference kept a reservation after a replace that lowered the quantity.
The matcher fixed a market buy's budget at its start, which differs if the fee account trades, and it used account -1 to mean no account.
