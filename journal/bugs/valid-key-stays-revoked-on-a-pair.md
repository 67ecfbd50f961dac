# A valid key stayed revoked on another journal group's pairs

- **Found by:** independent model-run check, recovery 4.
- **Symptom:** Only group 0 was restored, and its newer disks were put back before `access confirm`. A key from after the backup was listed as valid, but its orders in group 1 were gone, and new ones got `KEY_REVOKED`.
- **Cause:** Owners journaled `REVOKE_SESSION` for the keys of lost entries as soon as the leader had recorded the restore. No entry lifts it.
- **Fix:** While logins are suspended, an owner only notes those sessions. It revokes them at the confirmation, or before the pair's next command or [resume](lost-key-trades-at-resume.md), because either can reach the owner first.
- **Test:** `StateAfterRestoreTest.shouldNotRevokeAValidKeyOnAnotherGroupsPairOnceNewerDisksReturn`, `shouldCancelTheOrdersOfALostKeyAtTheConfirmation` and `shouldNotFillTheOrderOfALostKeyBeforeItsOwnerLearnsOfTheConfirmation`.
- **Cost:** Those orders rest, and show in market data, until the confirmation.

## Newer disks that return after the confirmation or a resume

- **Symptom:** The pair had already revoked the key, which was still listed as valid.
- **Fix:** The owner's scan of its sessions also finds those that the pair has revoked and the catalog permits. The partition sends them in `UnlistedRevocations` every second until its catalog has them,
  and the leader revokes those keys. It needs feature level 3.
- **Test:** `shouldListAKeyAsRevokedIfNewerDisksReturnAfterTheConfirmation` and `shouldListOnlyTheKeyThatAPairHasRevokedIfNewerDisksReturnAfterAResume`.
- **Cost:** Such a key also loses its orders on the other pairs. It is listed as valid until about a second after that pair has an owner.

| Other option | Result |
|---|---|
| Import the lost range of a confirmed restore as a revocation | Built. It revoked keys that no pair had revoked, which failed five tests of `CatalogImportTest` and `DiscardedRunCopyTest`. It also needs a surviving copy of the discarded catalog, and did not fix the test. |
| An entry that lifts a revocation | Not built. It changes the matching rules, and the cancelled orders would still be gone. |

On real processes, `recovery/valid_key_stays_revoked_after_disks_return` with an `access confirm` before the disks return showed the bug without the leader's import, and held with it, in one run each.
