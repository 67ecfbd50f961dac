# The relay example left applied transfers without a result

- **Found by:** independent model-run check, user 9.
- **Symptom:** An invalid amount ended the relay after it had sent the earlier rows of its batch. The first row without a result was then an applied grant, and refunding it, as the manual advised, created money.
- **Cause:** The conversion threw before the earlier results were stored, and no error named a transfer.
- **Fix:** The relay stores the earlier results first, and names the number at which it stops. The manual asks for a comparison with `funds show` before a correction.
- **Test:** `FundsIT.verifyInvalidAmounts`.
