# A drop copy from the present skipped reports after a step of the owner's clock

- **Found by:** a reading of [the first fix](drop-copy-skips-fills.md), and then its expected failure in the simulator.
- **Symptom:** The owner's clock stepped 20 s forward while a subscription waited for its feed. The reports between the request and the step were missing.
- **Cause:** The backward search took the difference of two timestamps for elapsed time.
- **Fix:** Matching rules 5 record each step in a `SESSION_TIMEOUT`, and the search subtracts the forward ones. The owner's confirmation leaves out a step that no outcome shows yet.
  Both changes can only make the start earlier. They need `upgrade finalize`.
- **Test:** `DropCopyClockStepTest`. It replaces `DropCopyStartTest.shouldNotSkipOutcomesIfTheOwnersClockStepsForward`, whose scripted owner records no step.
- **Open:** Nothing dates a delayed request without `ageMillis`. `DropCopyStartTest.shouldNotSkipOutcomesIfARequestWithoutAnAgeIsDelayed` is expected to fail.
  Before the finalization a forward step still skips reports, which `DropCopyClockStepTest.shouldNotSkipOutcomesIfTheOwnersClockStepsForwardBeforeTheFinalization` shows.
