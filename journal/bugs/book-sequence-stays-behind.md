# A book's sequence did not reach a command that left its levels unchanged

- **Found by:** independent model-run check, queries 10.
- **Symptom:** 20 s after an order behind the best bid, the sequence of the ticker was still below that of the ack.
- **Cause:** The topics published only after a change of their levels or statistics.
- **Fix:** They also publish if only a sequence has advanced, at most once a second.
- **Cost:** Up to one more message per second and subscription.
- **Test:** `TickerFreshnessTest.shouldAdvanceTheSequencesAfterACommandThatChangesNoLevel`.
