# Changing a pair's rules

## Problem

Limits were fixed at a pair's creation, a pair could not end, and a market sell filled at 0.03 and then at 0.00001. The rejected options below were
reasoned about, not built.

| Decision | Choice | Rejected |
|---|---|---|
| Where settings live | In the catalog, with a revision. The owner journals a newer one. | Only in the journal: gateways need them for the pair list. Comparing values instead: an owner with an old catalog would undo a change. |
| Resting orders | They stay and can trade. | Cancelling those off the new grid takes a scan of the book, and empties it when traders least expect that. |
| The band's reference | The last trade, moved into the spread | The best opposite price: a second market order would still fill at 0.00001. The last trade alone: after a gap, nobody could trade again. |
| An order beyond the band | Rejected if nothing could trade; otherwise its rest is cancelled | Resting it would cross the book. Limiting passive prices would stop quotes from moving the band. |
| Delisting | A final trading status. `CONTINUE_SCANS` entries cancel 1,024 orders each. | Removing the pair from the catalog: clients resume from its outcomes, and its history must replay. |
| A band in the file for an existing pair without one | Not applied, and logged | A conflict makes the cluster not ready, so upgrading with the new sample file would fail. |

A delisted pair's `CANCELLED` reports first had the `entryType` `TRADING_STATUS`. A subscriber that reads the status from every such outcome would have
taken the order's side for it, so they have `CONTINUE_SCANS`.
