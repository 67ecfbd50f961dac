# A stalled feed disk silences subscribers

- **Found by:** independent model-run check, journal-4.
- **Symptom:** With reads of its disk hanging, a feed sent 0 of 600,001 outcomes in 40 s.
- **Cause:** A pending read counted neither as a wait nor as missing outcomes.
- **Fix:** It counts as a wait. After 1.5 s in which no read completes, requested outcomes are regenerated, as after a failed
  read. The feed stays ready, because it serves.
- **Test:** `SubscriberSilenceTest.shouldRegenerateOutcomesWhileReadsOfTheDiskStall`.
