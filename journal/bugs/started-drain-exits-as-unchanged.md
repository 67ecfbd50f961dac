# A drain that had started could exit with the code for "nothing changed"

- **Found by:** independent model-run list of promises, contradiction X14.
- **Symptom:** `member drain` and `zone drain` exited with 4 if the leader was lost after it had stored the drain. A script took the member for undrained.
- **Cause:** The polls turn a missing leader into a timeout, but the single reads between the request and the polls did not.
- **Fix:** Every step after the stored request exits with 5 if it reaches no leader.
- **Test:** `StartedDrainTest`, for `member drain`.
