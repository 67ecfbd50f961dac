# After two restores of one backup, the catalog merge refused registered keys

- **Found by:** independent model-run check, restore4-6.
- **Symptom:** Both restores had created keys. With the first one's journal disks back, 88 of its 100 keys failed to authenticate, and `key list` showed them as valid.
- **Cause:** Both restores continued at similar session identifiers, and the second one's key generation applied to every identifier above its start.
- **Fix:** The copy's generation starts above the registered keys. For an identifier that both have issued, the catalog denies the second restore's
  generation (`duplicate_ranges`), so the registered key stays valid.
- **Test:** `DivergedCatalogsTest.shouldKeepARegisteredKeyWhoseSessionASecondRestoreHasIssuedAgain`.
- **Limit:** One session cannot serve two keys, so that of the discarded disks is invalid. Neither restore knows of the other, so none can avoid the other's identifiers.
