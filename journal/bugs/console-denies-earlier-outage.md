# A restarted coordinator's console denied an earlier outage

- **Found by:** independent model-run check, console-4.
- **Symptom:** After a rolling restart of the coordinators the page said "No", and its history looked complete.
- **Cause:** Incidents are in memory, and the page did not know since when.
- **Fix:** The overview has the start of the history. The history names it, and for 10 min the answer is "Not since" that time.
- **Test:** `OverviewTest.shouldStartTheHistoryAtTheCoordinatorsRestart`,
  `ConsoleIT.shouldSayWhatCannotTradeAndWhatToDoOnTheFirstScreenOfAPhone`.
