# The changelog's step left NaN valid in an existing ledger

- **Found by:** independent model-run check of the upgrade from 0.4.0.
- **Symptom:** After the step, a balance of 1,000 still covered a grant of NaN, and then one of 1,000,000,000.
- **Cause:** The step added the domain that [excludes NaN](ledger-example-accepts-nan.md), but changed no existing column to it. It did not name the new relay either.
- **Fix:** The example has the script `upgrade-from-0.4.0.sql`, and the step names it and the relay.
- **Test:** `LedgerUpgradeIT`, which fails if the script omits the changes of type.
