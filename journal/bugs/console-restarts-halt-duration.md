# A halt's duration restarted with the coordinators

- **Found by:** independent model-run check of the console, fault 6.
- **Symptom:** After a restart of all coordinators, the page gave the restart's time as the start of an older halt.
- **Cause:** A record started at its first sample, whether or not the coordinator had observed the pair before.
- **Fix:** A record has `start_observed`, which is true only if the pair's owner was reporting in the previous sample. Otherwise the page says "at least" and "or earlier". The true start would need a new field in the pair's snapshot.
- **Test:** `OverviewTest.shouldNotKnowTheStartOfAHaltAfterTheCoordinatorsRestart`, `ConsoleAccuracyIT.shouldNotShowTheCoordinatorsStartAsThatOfAHalt`.
