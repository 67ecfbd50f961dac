# The ledger example accepted NaN, and then any grant

- **Found by:** independent model-run checks, libraries 2 and user 6.
- **Symptom:** `request_transfer` with the amount `'NaN'` turned a balance into NaN. The account could then grant itself any amount.
- **Cause:** PostgreSQL sorts NaN above every number, so it passed each `>= 0`.
- **Fix:** Every amount has the domain `asset_amount`, which also requires a value below infinity.
- **Test:** `FundsIT.verifyInvalidAmounts`.
