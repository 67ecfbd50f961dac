# A valid key stayed revoked on another journal group's pairs

- **Found by:** independent model-run check, recovery 4.
- **Symptom:** Only group 0 was restored, and its newer disks were put back before `access confirm`. A key from after the backup was listed as valid, but its orders in group 1 were gone, and new ones got `KEY_REVOKED`.
- **Cause:** Owners journaled `REVOKE_SESSION` for the keys of lost entries as soon as the leader had recorded the restore. No entry lifts it.
- **Fix:** While logins are suspended, an owner only notes those sessions. It revokes them at the confirmation, or before the pair's next command or [resume](lost-key-trades-at-resume.md), because either can reach the owner first.
- **Test:** `StateAfterRestoreTest.shouldNotRevokeAValidKeyOnAnotherGroupsPairOnceNewerDisksReturn`, `shouldCancelTheOrdersOfALostKeyAtTheConfirmation` and `shouldNotFillTheOrderOfALostKeyBeforeItsOwnerLearnsOfTheConfirmation`.
- **Cost:** Those orders rest, and show in market data, until the confirmation.
- **Limit:** If the newer disks return after the confirmation or a `pair resume`, the key is still listed as valid (`shouldListAKeyAsRevokedIfNewerDisksReturnAfterTheConfirmation`). Importing each confirmed range as a revocation
  would also revoke every later key of a cluster whose groups were all put back. A fix needs the pairs to report their revoked sessions, or an entry that lifts a revocation.
