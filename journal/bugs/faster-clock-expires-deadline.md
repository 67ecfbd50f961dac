# A faster or stepped clock ended deadlines early

- **Found by:** independent model-run check, suspicions 7.
- **Symptom:** Timeouts of 30 s ended at once when the pair moved to a clock that was 60 s ahead, or when its clock stepped forward.
- **Cause:** The owner compared the deadlines with its wall clock.
- **Fix:** The owner journals each step, and the difference from a migration's source; see [deadlines as part of the log](../deadlines.md). It needs matching rules 5. A takeover has [its own fix](takeover-moves-deadline.md).
- **Test:** `DeadlineAccuracyTest.shouldNotExpireEarlyAfterAMigrationToAFasterClock` and `shouldNotExpireEarlyAfterAForwardStepOfTheOwnersClock`.
