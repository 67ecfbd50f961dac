# One account's logins expired another account's deadline

- **Found by:** independent model-run check, sessions 1.
- **Symptom:** A maker's orders were cancelled 1.5 s after it had renewed a `cancel_all_after` of 10 s. Another account had only logged in, first with a long grace period and then, without success, with a short one.
- **Cause:** The failed login stored its period with the running deadline, so the start, which is their difference, was in the future. The owner took that for a predecessor's faster clock, and journaled a
  `SESSION_TIMEOUT` for a future time. That entry expires every deadline of the pair up to its time.
- **Fix:** Under [matching rules 5](../deadlines.md), no timeout names a future time. Under rules 4, one does only for a deadline that started before a backward step that the owner has measured itself.
  A first fix limited the start to the timestamp of the last entry that started a grace period.
- **Test:** `DeadlineIsolationTest`.
