# An outage had only its first cause, and counted delisted pairs

- **Found by:** independent model-run check, console-5 and a false figure.
- **Symptom:** A quorum loss that overlapped a gateway failure was listed as "No gateway is running". Its pair count included a
  delisted pair.
- **Cause:** The reason was copied from the first sample, and the samples ignored the trading status.
- **Fix:** An outage lists up to 5 distinct causes in order, and omits delisted pairs.
- **Test:** `OverviewTest.shouldNameEachCauseOfAnOutage`, `shouldNotCountADelistedPairInAnOutage`.
  `IncidentLogTest.shouldRecordAnOutageFromItsFirstSampleUntilEveryPairTrades` expected only the first of its two causes, and now
  expects both.
