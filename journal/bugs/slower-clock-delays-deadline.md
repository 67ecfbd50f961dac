# A slower clock postponed a deadline

- **Found by:** independent model-run check, funds 9.
- **Symptom:** After a migration to a clock that was 20 s slower, an order was filled 10 s after its deadline.
- **Cause:** The owner corrected its clock only for the earliest deadline, and each renewal on the new clock sorted before the inherited one.
- **Fix:** The new owner journals the difference, which shifts every deadline; see [deadlines as part of the log](../deadlines.md). It needs matching rules 5.
- **Test:** `DeadlineAccuracyTest.shouldExpireOnTimeAfterAMigrationToASlowerClock` and `shouldExpireAfterTheElapsedTime`.
