# A new key got a final refusal during a rotation

- **Found by:** a lead of an independent model-run check, confirmed by reading `ApiKeys`.
- **Symptom:** A key that was created before a gateway or feed had the staged file got `AUTHENTICATION_FAILED` there.
- **Cause:** The leader signs with the staged secret at once.
- **Fix:** A node whose catalog names a secret that it lacks answers an unverifiable key with the retryable `UNAVAILABLE`, on every protocol.
- **Test:** `LoginTest.shouldNotRejectKeyOfAStagedSecretThatTheGatewayLacks`.

## A node with neither the file nor the catalog

Such a node had no evidence of the rotation, and still gave the final refusal. The key now carries the evidence: during a rotation, the last 2 bytes of its
nonce are a signature of the others under the outgoing secret. That tag only makes the refusal retryable. It leaves 80 random bits in the nonce, and one invalid
key in 65,536 gets `UNAVAILABLE` by chance. The test is `LoginTest.shouldNotRejectKeyOfAStagedSecretWithAnOutdatedCatalog`. Its earlier form signed with an
unrelated secret alone, which no leader does and no gateway could tell from another cluster's key.

Signing with the outgoing secret until `secret commit` was considered and not built. Machines commit one at a time, so such a key would stop working on a
machine that has committed, until a catalog with its digest arrived there.
