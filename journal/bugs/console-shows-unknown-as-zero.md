# The console showed unknown values as zero

- **Found by:** independent model-run check of the console, a smaller fault.
- **Symptom:** A restarted follower said "Last migration: None yet", "Resting 0" and "Epoch 0.0".
- **Cause:** The page took an empty history and the status's defaults for facts.
- **Fix:** A follower without a migration says "Unknown", and a pair whose owner has not reported has dashes.
- **Test:** `ConsoleAccuracyIT.shouldNotClaimOnAFollowerThatNoMigrationHasHappened` and `shouldNotShowUnknownFiguresAsZero`.
