# A drain stays suspended with a slow journal

- **Status:** Fixed in 50eed2cd. The policy retries a slow target after five exclusion periods. The bug was a cost of
  [another fix](drain-repeats-handoffs-to-slow-target.md).
- **Found by:** independent model-run check, control9-1.
- **Symptom:** The round trip to the journal was 500 ms for the first 8 s of a drain, and then 220 ms. After one `HANDOFF_UNCONFIRMED` per
  target, no attempt followed in 45 s, and `status` reported no problem.
- **Cause:** `MigrationPolicy` excludes such a target while it reports `SLOW`, which it always does from half of the handoff timeout.
  Only a completed migration clears the entry, and the policy starts none.
- **Test:** `OwnershipStabilityTest.shouldResumeADrainWithASlowJournalAfterAnUnconfirmedHandoff` failed before the fix.
  `shouldCompleteADrainWithASlowJournal` omits the longer delay, and passes.
