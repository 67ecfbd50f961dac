# A restored uncross continued before the operator's confirmation

- **Found by:** independent model-run check of the operator's tools, from the code. A simulated test reproduced it.
- **Symptom:** The backup was taken during a long uncross. The restored pair finished it while logins were suspended, before the operator could repeat a revocation or halt.
- **Cause:** The owner continued an uncross as soon as its ingress was open.
- **Fix:** It journals no `UNCROSS` from a suspension of logins until it has queued the revocations of the confirmation. An accepted loss in journal group 0 suspends logins too.
- **Cost:** An uncross of over 1,024 trades that `pair resume` starts during the review also waits for `access confirm`.
- **Test:** `StateAfterRestoreTest.shouldContinueAnUncrossOnlyAfterTheConfirmation`.
