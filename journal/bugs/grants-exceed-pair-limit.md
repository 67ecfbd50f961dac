# Grants grew a pair until no partition could take it over

- **Found by:** independent model-run check, funds 7.
- **Symptom:** Grants to 560,000 accounts grew a pair with a limit of 22 MiB to 40 MiB. It lost its standby, and had no owner after a kill.
- **Cause:** A grant used the credits of orders. `GrowthLimit` gives those to a book with unused order records, which a grant does not reuse.
- **Fix:** `GrowthLimit.recordFundsSize` limits the accounts and transfers, and the owner sends the result as `OutcomeBatch.refusedGrowth`. A gateway refuses
  the command when it would leave its queue, where the value is always the current owner's. The limit leaves a quarter to orders, so the pair still trades.
- **Test:** `FundsMemoryTest.shouldStopGrantsToNewAccountsAtThePairsLimit`.
- **Cost:** A gateway does not know a pair's accounts, so at the limit it also refuses a grant to a known one. Release 0.4.0 neither sends nor obeys the field.
