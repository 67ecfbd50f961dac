# A pair counted a checkpoint that was never stored

- **Found by:** the random simulation's `CheckpointCheck`.
- **Symptom:** After a migration whose source lost power, an idle pair had no checkpoint, and `status` was ready.
- **Cause:** The source announces its final store before it starts it. No server had ever listed that checkpoint, so its absence did not count as a loss.
- **Fix:** An owner treats its newest checkpoint as lost if no server lists it after 3 s, plus 1 s for each 4 MB of the book.
- **Test:** `FinalCheckpointTest`.
