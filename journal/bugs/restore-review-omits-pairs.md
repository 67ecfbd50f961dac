# The review after a restore omitted halts, delistings and settings

- **Found by:** independent model-run check, user 11.
- **Symptom:** A pair that was delisted after the backup was open again after the runbook's steps.
- **Cause:** The runbook moves every copy of the catalog away, and told the operator to repeat only revocations and disables.
- **Fix:** The review before `access confirm` includes `pair list`, and repeats `pair halt`, `pair delist` and `pair set`. The message of `journal restore` and `status` names them too. The runbook now keeps the other members'
  directories, whose catalogs restore those commands; on real processes a halt from after the backup came back that way.
- **Test:** None; only the runbook and a message changed.
