# A rolling restart of the feeds looked like a pair that no feed serves

- **Found by:** independent model-run check of the catalog's changes.
- **Symptom:** Three feeds restarted in turn, 6 s apart. An account stream with an idle pair ended with "no feed serves", and another got a false `new_pairs_delayed` for 20 s.
- **Cause:** Only an outcome ended a series of failed connections, and an idle pair has none.
- **Fix:** A connection whose feed has responded to a heartbeat, and has not refused the subscription, ends the series too.
- **Test:** `OutcomeSubscriberTest.shouldNotReportAnIdlePairAsUnservedIfItsFeedsRestartInTurn`. `shouldReportAPairAsUnservedIfEachFeedRefusesItAfterItsHeartbeats` is its control.
