# A dust order disabled the price band

**How it showed:** With a band of 10% and a last trade at 146, one account offered at 5,000 and bid one lot at 4,999. Another account's
market buy filled at 5,000.

**Cause:** The reference was the last trade's price, raised to any other account's best bid. Trades were as cheap as quotes. The band limits
only a price that is bad for the taker, so one lot sold into that bid set the last price to 4,999. A series of one-lot trades at the limit
reached it in 38 steps, within milliseconds.

| Option | Why not |
|---|---|
| Quotes count above a size, or after resting for a time | A large bid far above the market costs nothing while nobody else is active, and trades remain |
| The last trade's price, limited to the band | 38 dust trades |
| The same, once per interval | One dust trade per interval, timed to be the last |
| A volume-weighted average | Two accounts of one owner can trade any quantity with each other, and outweigh the market |
| Also reject a price that favors the taker | After a real gap nothing trades, so only an operator could restart the pair |

**Fix:** Rules version 4 ignores quotes. After a period of at least 10 s, the reference moves to the period's nearest trade, by at most one
width. One honest trade in a period therefore outweighs any number of others. A period needs a hundredth of the previous one's quantity, so
dust alone never ends one. That requirement at most doubles per period, so one very large trade does not freeze the reference. An operator
can set the reference.

**What no rule can fix:** If nobody else trades or quotes, two accounts that trade ordinary quantities with each other look like a real
gap, and move the reference by one width per period: over six minutes from 146 to 5,000, in public. Before a pair's first trade, the journal
has no price that is better than a trader's, so the operator sets one at the listing. Likewise a pair's first period defines its usual
quantity; turning the band off and on resets it.

**Tests:** `PriceBandTest`, `ReferenceComparisonTest.shouldMatchReferenceOnMovingPriceBand` and `PairRulesIT`.

**Cost:** After a gap, takers in its direction are rejected for 10 s per width, unless the operator sets the reference. A taker no longer
visits its own quotes once the pair has a reference.
