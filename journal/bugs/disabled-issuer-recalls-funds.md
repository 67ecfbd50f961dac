# A disabled issuer recalled other accounts' funds

- **Found by:** independent model-run checks, funds 2 and record 3.
- **Symptom:** After `account disable` of an issuer, its transfer key recalled funds on a pair that the key had not used before. A grant through a gateway
  that lacked the disable, and a reconciliation, had the same gap.
- **Cause:** The gateway, the owner and the matcher each had their own list of the commands that need an enabled account. The owner's had only orders and
  replaces, so it journaled no `DISABLE_SESSION` before a new session's funds command.
- **Fix:** `CommandType` defines each property once, by an exhaustive switch, and all three use it. The matcher's list is unchanged, so the fix needs no new
  rules and is in force before the finalization.
- **Cost:** A disabled issuer's recall or reconciliation is now refused by the gateway, as its grant was, and no longer rejected by the pair. The reason has the same name.
- **Test:** `CommandPermissionTest` sends every command type with every kind and state of key. `ConfirmedRestrictionTest.shouldApplyADisableToTheFirstCommandOfASession`
  bypasses the gateway. Without the fix, one case of the first and three of the second fail.
