# An uncross can trade at a second price

- **Status:** Open. A fix was built and removed, because it does more harm than the bug.
- **Found by:** the project's own documents; reproduced in the simulator.
- **How it showed:** 50,000 bids at 100 met 50,000 asks at 50 and 1,000 at 90. The first seller's account was disabled during the uncross, and the asks at 90 traded at a new price.
- **Cause:** An uncross of over 1,024 trades takes several entries. A cancellation between two of them can leave a book that is crossed, but not at the uncross's price.
- **Test:** `InterruptedUncrossTest.shouldTradeAtOnePriceIfOrdersAreCancelled` is expected to fail.

## Why every fix breaks another promise

After that cancellation, the bids at 100 and the asks at 90 cannot trade at the first price, and an open pair cannot stay crossed. So they trade at a second price, or some of them are cancelled, or the
first seller's orders trade although their cancellation was requested. No fourth result exists. A return to the auction only postpones the second price, and lets any trader keep the pair closed by disconnecting.

| Option | Result |
|---|---|
| The whole uncross in the opening entry, from rules 5 | Built. It gave one price in the test. But no halt, revocation, disconnect or deadline could stop an order until the last trade, and the pair could not migrate. |
| The cancelling entry first completes the uncross | Not built. After a takeover or a restore, the entry that expires a deadline or revokes a key would itself fill those orders. |
| Cancel the orders that are outside the price | Not built. One trader's disconnect would delete other traders' orders. The remaining bids would then trade at 100 with the fastest seller, where the second price gives them 90 to 100. |

With the first option, `StateAfterRestoreTest.shouldContinueAnUncrossOnlyAfterTheConfirmation` failed, because no uncross can wait for the operator. These are single runs of `scenarios/uncross.yaml`
with seed 1. Other work overloaded the machine, so both are about ten times slower than usual, and their latencies mean nothing:

| | One entry | Entries of 1,024 steps |
|---|---|---|
| Until the subscriber had the last fill | 14.2 s | 15.3 s |
| Migration of the pair during the uncross | Aborted after 5.7 s. A second one waited 6.2 s for the end. | Completed in 49 ms |

The second price is the auction price of the remaining book. It is within both orders' limits, and each fill reports it.
