# The migration of an idle pair to a faster clock ended deadlines early

- **Found by:** independent model-run check of the fix for [a faster clock](faster-clock-expires-deadline.md).
- **Symptom:** An idle pair with 1.5 million orders migrated in 350 ms to a clock that was 150 ms ahead. Its `cancel_all_after` expired about 130 ms early.
- **Cause:** The target bounded the seal's time by the arrival of the last probe with a new sequence. All probes of an idle pair have one sequence, so the bound stayed at the offer and included the snapshot's transfer.
- **Fix:** The bound is the target's first report of the highest probe sequence, without which the source does not seal. A repeated probe cannot be the bound: an earlier report may answer it, and the seal then precedes its arrival.
- **Limit:** If an idle source pauses between that report and its seal, the bound includes the pause.
- **Test:** `DeadlineAccuracyTest.shouldExpireAfterTheElapsedTimeAfterALongMigrationOfAnIdlePair`.
