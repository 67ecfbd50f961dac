# A new key got a final refusal during a rotation

- **Found by:** a lead of an independent model-run check, confirmed by reading `ApiKeys`.
- **Symptom:** A key that was created before a gateway or feed had the staged file got `AUTHENTICATION_FAILED` there.
- **Cause:** The leader signs with the staged secret at once.
- **Fix:** A node whose catalog names a secret that it lacks answers an unverifiable key with the retryable `UNAVAILABLE`, on every protocol.
- **Test:** `LoginTest.shouldNotRejectKeyOfAStagedSecretThatTheGatewayLacks`.
- **Limit:** a node that has received neither the file nor the catalog still refuses the key.
  This is open: `LoginTest.shouldNotRejectKeyOfAStagedSecretWithAnOutdatedCatalog` is expected to fail.
