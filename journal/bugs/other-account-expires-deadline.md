# One account's logins expired another account's deadline

- **Found by:** independent model-run check, sessions 1.
- **Symptom:** A maker's orders were cancelled 1.5 s after it had renewed a `cancel_all_after` of 10 s. Another account had only logged in, first with a long grace period and then, without success, with a short one.
- **Cause:** The failed login stored its period with the running deadline, so the start, which is their difference, was in the future. The owner took that for a predecessor's faster clock, and journaled a
  `SESSION_TIMEOUT` for a future time. That entry expires every deadline of the pair up to its time.
- **Fix:** The start that an owner sees is at most the timestamp of the last entry that started a grace period. With correct clocks, no timeout then names a future time. The pair's state and outcomes are
  unchanged, so the fix is in force before the finalization.
- **Options:** Storing the real start needs new matching rules. A timeout for exactly the earliest deadline still covers another account's equal deadline, which one batch of entries can produce.
- **Cost:** If a pair moves to a slower clock, and from there by snapshot again, a grace period of the first owner can end late by the difference of the clocks.
- **Test:** `DeadlineIsolationTest`.
