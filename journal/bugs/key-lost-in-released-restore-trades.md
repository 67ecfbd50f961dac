# A key that a restore with 0.2.0 had lost still traded after the upgrade

- **Found by:** a model-run review of the revocation of lost keys, then reproduced with the processes of both releases.
- **Symptom:** A key was created after a backup, and 0.2.0 restored that backup. After the upgrade the key traded, although `key list` omitted it.
- **Cause:** 0.2.0 leaves no record of a restore, and its signature sufficed for a login.
- **Fix:** New keys are signed with a prefix. The upgrade puts the digests of the registered keys in the catalog, and a signature without the prefix then counts only
  in an unregistered range. Gateways and feeds end the logins that they have authenticated before that catalog. Revoking the gaps between registered identifiers
  would need one range for each key, and would miss a lost key whose identifier was issued again.
- **Test:** `LegacyKeysTest`.
- **Cost:** 12 bytes in the catalog for each key of 0.2.0, as after a secret rotation.
