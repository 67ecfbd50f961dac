# The console's rates disagreed during a quorum loss

- **Found by:** independent model-run check, console-6.
- **Symptom:** The header had 0 commands/s, the chart 12,000 and a tile 5,150. The running replica was as red as the two stopped ones.
- **Cause:** Rates are moving averages that outlast the traffic, and only the page corrected them, and only for pairs. Every replica
  that was not ready had one style.
- **Fix:** `StatusBuilder.getCommandRate` is 0 for a pair that cannot trade, in the status, the metrics, the tiles and the charts. Only
  a disconnected replica is red and marked "down".
- **Test:** `OverviewTest.shouldReportTheSameRateForThePairItsPartitionAndTheChart`,
  `ConsoleIT.shouldSayWhatCannotTradeAndWhatToDoOnTheFirstScreenOfAPhone`.
