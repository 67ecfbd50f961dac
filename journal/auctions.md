# Call auctions

**Problem.** After a halt, a taker took all five stale quotes before their maker could cancel, and a new pair had no reference for its price band.
The [rules](../docs/matching-rules.md#auctions) were written first, and the reference matcher's side from that text alone. The rejected options below were compared on paper.

| Question | Decision | Rejected |
|---|---|---|
| How a large uncross runs | In `UNCROSS` entries of 1,024 steps, so a snapshot or a seal fits between two of them | One entry cannot migrate, and delays the later results of every session that sent the pair a command |
| Commands during the uncross | A retryable rejection | Queued commands would delay their sessions' results on other pairs. An accepted cancel would let a trader see the price and withdraw. |
| The price | One walk inside an entry, over segment sums, or over orders while cancellations are pending | Draining the scans first never ends if sessions keep starting new ones. Running sums would slow every order. |
| Tie-breaks | The range that leaves no better-priced order unfilled, then the price nearest to the reference | The least imbalance needs further sums, and can pass over a better-priced order |
| Two orders of one account | Both lose the matched quantity, so the price and all other fills equal the indicative ones | Cancelling one of them whole leaves the book crossed, and needs a second price. A check at entry needs each account's best prices. A trade would break self-trade prevention. |
| The two fills | A maker's and a taker's, as in any trade | Two maker fills would be counted as two trades by every existing consumer |
| The end time | The owner appends an ordinary `TRADING_STATUS` | The first version opened the pair with an `UNCROSS` entry, so subscribers saw no change of status |
| An end time during an outage | The auction continues without one | The first version opened the pair at its return. An independent model-run check showed that no trader or operator could stop that uncross. |
| An end time across a change of owner | [An epoch counts only its own probes](bugs/auction-opens-after-takeover.md), and a cutover waits for the auction's end | The log does not show when an entry committed, or whether the gateways have resent their cancels |
| The indicative price | The feed computes it from its levels, with the matcher's class | In the matcher, it would cost each order time |

Random journals showed one difference from the reference: the text did not say whether pending reports precede a `CANCEL_ALL_AFTER`.

## Speed

An uncross of 2M orders has about 1.9M steps and 3.7M outcomes. A sweep takes about 0.25 µs per order, so the matcher's limit is about 0.5 s. With one entry in flight, 1,900 commits of over 1 ms would
take 2 s by themselves, so the owner keeps eight in flight.

Gateways give no credits for outcomes, so a timer that limits the entries was tried, to protect the other pairs. It gained nothing, and was removed. These are single runs of `scenarios/uncross.yaml`
on a 32-core machine with other work, in ms:

| Entries | Uncross | Other pairs' worst p99 during it | The same before it |
|---|---|---|---|
| Eight in flight | 1,436 | 17 | 7 |
| Also at most one per ms | 2,338 | 29 | 15 |
| Also at most two per ms | 1,257 | 23 | 8 |

The work meter first counted an `UNCROSS` entry as one very expensive command, from which it sizes the pair's credits. It now ignores these periods, as it does scans.

`crash-funds` passed at its full size in one run (seed 245370251): 81 faults, 90.9M commands, no violation and no unresolved command. The machine had a load average near 100, so its latencies mean nothing.

## The start of an auction delays other pairs

Every run of `slice-funds` had a spike in both seconds in which four auctions start: 50 and 29 ms in a run whose other seconds had 5 to 13. The first guess was that the matcher is recompiled at its first auction.
But `pair resume` of four open pairs gave 21 and 19 ms at the base load, and the auctions after it only 6 and 5. Each status command commits two catalog versions. In the first of those seconds, the event loops of the
journals, partitions and gateways each stalled for 11 to 15 ms, probably in cold code. In the second, a journal sync took 26 ms, while every node was storing its `.catalog` on the same disk. [A separate entry](status-changes.md) continues this.

## The status without a leader

The owner ends a timed auction, but only a leader copies that into the catalog, so the channel `status` kept `auction`. A feed now refuses that status after 2 s without a leader.
Reading it from the book would work only on the feeds that serve the pair. Pair lists [learn of the end from the owner's route](bugs/pair-list-keeps-ended-auction.md).
