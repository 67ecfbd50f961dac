# Catch-up does not converge under a flood of cancels

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K18.
- **Symptom:** Cancels alone arrive faster than a migration's target replays, or it replays under a fifth of the pair's demand. The
  migration is aborted with `NO_PROGRESS`, and the pair stays on its partition.
- **Cause:** The throttle refuses only orders.
- **Test:** `ThrottleTest.shouldConvergeWhileCancelsExceedTheReplayRate`, expected to fail. The migration ends with `NO_PROGRESS`.
  `shouldAbandonATargetThatBarelyMovesWithoutARefusal` shows the second trigger, whose abort is deliberate.
