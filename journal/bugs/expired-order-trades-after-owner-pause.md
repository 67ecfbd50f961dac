# An expired order traded after its owner's pause

- **Found by:** independent model-run check, funds 4 and sessions 6.
- **Symptom:** After a pause of 250 ms, an order was filled 220 ms after its deadline.
- **Cause:** Only the tick checked the deadlines, and the event loop could read its sockets first.
- **Fix:** The timestamp that an entry gets also decides what expires before it; see [deadlines as part of the log](../deadlines.md).
- **Test:** `DeadlineAccuracyTest.shouldFillNoExpiredOrderAfterAPauseOfTheOwner`.
