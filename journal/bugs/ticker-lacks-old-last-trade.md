# A ticker lacked an old last trade

- **Found by:** the project's own documents; reproduced in the simulator.
- **Symptom:** A feed started with an empty disk. The pair had last traded three days ago, and its ticker had no `last_trade`.
- **Cause:** Of a gap above `regeneration_read_ahead_count` outcomes, `StatisticsReader` skipped the part before the last 24 hours, and started with empty statistics.
  A checkpoint has the last trade's price, but not its sequence, time, side or quantity.
- **Fix:** If no trade follows the skipped range, the reader goes back twice as far, until it finds one or has skipped nothing. Until then it neither serves nor stores those statistics.
- **Test:** `TradeStatisticsTest.shouldHaveTheLastTradeOfThreeDaysAgo` and `shouldHaveNoLastTradeAfterALongGapOfAPairThatHasNeverTraded`.
- **Cost:** The first ticker of such a pair waits for a replay of up to four times the outcomes since its last trade.
