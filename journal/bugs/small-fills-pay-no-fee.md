# Small buy fills paid no fee

- **Found by:** the project's own documents, and listed as J13 by an independent model-run check.
- **How it showed:** At 1,000 ppm, a buy of 10,000 lots paid 10 lots in one fill, and nothing in 20 fills. A trader could avoid every buy fee with orders below 1,000 lots.
- **Cause:** Each fill's fee was rounded down by itself.
- **Fix:** From matching rules 5, each account has a [fee remainder](../../docs/funds.md#reservations-and-trades) for each asset of a pair. Its total fees are then the exact sum, rounded down once.
  The remainders use 16 spare bytes of the allowance record, and are no funds, so conservation is unchanged. The reference matcher's side was written from the documents alone.
- **Tests:** `SmallFillFeeTest.shouldChargeAnOrderWithManySmallFills`, and `FundsTest.shouldCarryFeeRemaindersAcrossOrdersAndSnapshotsFromRulesVersion5`, which also shows that rules 4 keep their fees.
- **Cost:** A fee no longer follows from its fill alone: it can be one unit above the rounded-down value. The fix needs `upgrade finalize`.

These options were compared on paper:

| Option | Why not |
|---|---|
| A remainder for each order | Orders below 1,000 lots stay free, and the order record has no room for a seller's remainder. |
| Rounding up | Every fill of one lot would pay 100%, and the other side chooses the size of a maker's fills. |
| A buyer's fee in the quote asset | It changes reservations, and the asset of every stored fee. |
