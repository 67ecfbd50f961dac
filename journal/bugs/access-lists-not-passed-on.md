# Partitions did not pass every access change on

- **Found by:** independent model-run check, leads-6, and a suspicion about `AccessLists.sendUpdate`.
- **Symptom:** a gateway without a coordinator accepted an account that was disabled again, and missed `revoke-unregistered`.
- **Cause:** a partition sent nothing if the lists equalled its previous ones, although a gateway could hold a version between them.
  The message had no revoked ranges.
- **Fix:** it sends each new revision, with the ranges, and also the lists of the catalog that it starts with.
- **Tests:** the two `shouldPass...` tests of `ConfirmedRestrictionTest`.
