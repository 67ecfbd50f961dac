# The ledger example credited recalls twice after a restore

- **Found by:** independent model-run check, user 8.
- **Symptom:** The manual said to send lost transfers again. The only way to make the relay do so, clearing their results, credited each recall a second time.
- **Cause:** A row's result was also the only record of what it had credited.
- **Fix:** The outbox keeps the credited amounts, and `complete_transfer` credits the difference. `resend_transfers` clears the results after a number.
- **Options:** Reversing the credits first fails for an account that has withdrawn them, even if the repeated recall returns the same amount.
- **Test:** `FundsIT.verifyResentTransfers`.
