# The console blamed the coordinators for its own error

- **Found by:** independent model-run check of the console, fault 10.
- **Symptom:** A browser without `Map.groupBy` showed "No coordinator answers".
- **Cause:** One message covered the requests and the processing of their result.
- **Fix:** An error in the processing has its own message.
- **Test:** `ConsoleAccuracyIT.shouldNotBlameTheCoordinatorsForAnErrorOfThePage`.
