# A feed with a diverged catalog served another pair's book

- **Found by:** a model-run review of the same fix in the gateway, then reproduced in the simulator.
- **Symptom:** A subscriber of a symbol that a restore had lost got the book of the pair that now had its identifier.
- **Cause:** A node keeps a diverged copy until the leader has merged it, and market data resolved symbols in that copy. The feed's streams also kept the lost pair's journal group after the merge.
- **Fix:** A book is current only if the catalog is as new as that of each partition at the time they connected, and still has the book's symbol. A feed ends once it has stored
  a catalog that gives an identifier to another symbol.
- **Test:** `MarketDataLossTest.shouldNotServeABookUnderTheSymbolOfADivergedCatalog` and `LiveCatalogTest.shouldStopAFeedAfterStoringAChangedPairId`.
- **Cost and limit:** That feed must be started again. One that reaches only the journal has no evidence of the newer catalog.
