# After two restores of one backup, the catalog merge refused registered keys

- **Found by:** independent model-run check, restore4-6.
- **Symptom:** Both restores had created keys. With the first one's journal disks back, 88 of its 100 keys failed to authenticate, and `key list` showed them as valid.
- **Cause:** Both restores continued at similar session identifiers, and the second one's key generation applied to every identifier above its start.
- **Fix:** The copy's generation starts above the registered keys. An identifier that both have issued is revoked, which `key list` shows.
- **Test:** `DivergedCatalogsTest.shouldRevokeOnlyTheRegisteredKeysThatASecondRestoreHasIssuedAgain`.
- **Still open:** The registered key of such an identifier should stay valid. A generation is only a lower bound, so it cannot exclude the second restore's
  key alone, and two accounts must not share a session. `shouldKeepARegisteredKeyWhoseSessionASecondRestoreHasIssuedAgain` is expected to fail.
