# A ticker lacks an old last trade

- **Status:** Open. No fix was attempted.
- **Found by:** the project's own documents; reproduced in the simulator.
- **Symptom:** A feed starts with an empty disk. The pair last traded three days ago, and its ticker has no `last_trade`.
- **Cause:** Of a gap above `regeneration_read_ahead_count` outcomes, `StatisticsReader` skips the part before the last 24 hours, and starts with empty statistics.
  A checkpoint has the last trade's price, but not its sequence, time, side or quantity, so a fix has to search the older history backwards.
- **Test:** `TradeStatisticsTest.shouldHaveTheLastTradeOfThreeDaysAgoAfterALongGap` is expected to fail. The same case with a short gap is the control.
