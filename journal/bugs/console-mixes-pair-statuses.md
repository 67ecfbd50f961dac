# The console's history mixed up the statuses of pairs

- **Found by:** independent model-run check of the console, fault 2.
- **Symptom:** A halt and an auction that started in one second each had both reasons. Auctions were labelled as halts, and a chart had other pairs' halts.
- **Cause:** `OutageLog` kept one set of reasons for all pairs that stopped in one sample. The chart drew every record, and a record names only three of its pairs.
- **Fix:** The log keeps a period for each pair, and groups only equal ones. A new trading status starts a new record. A pair's traffic history has its own outages and halts, and the label follows the reason.
- **Test:** `HaltReasonsTest`, `ConsoleAccuracyIT.shouldLabelAnAuctionAndKeepItOffAnotherPairsChart`, and `ConsoleIT.shouldSayWhatCannotTradeAndWhatToDoOnTheFirstScreenOfAPhone`, which had expected a halt on the other pair's chart.
- **Cost:** Each of the 100 ended records keeps a reference to every symbol of its pairs.
