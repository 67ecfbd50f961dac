# An expired order traded after a journal stall

- **Found by:** independent model-run check, funds 3 and sessions 6.
- **Symptom:** Two deadlines passed during a stall. An order of the second was filled 400 ms after its deadline.
- **Cause:** The owner queued no timeout until the previous one was applied, but went on queuing commands.
- **Fix:** Matching rules 5 expire deadlines before each command; see [deadlines as part of the log](../deadlines.md). Under rules 4, the sequencer queues a timeout before the commands.
- **Cost:** One comparison for each command, and two more clock readings for each batch. Under rules 4, up to 100 entries per second on a pair whose entries wait for over 10 ms.
- **Test:** `DeadlineAccuracyTest.shouldFillNoExpiredOrderAfterTwoDeadlinesInAJournalStall`, and `DeadlineExpiryTest`.
